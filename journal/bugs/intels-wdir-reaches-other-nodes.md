# Intel's -wdir reached later parts on other nodes

**Symptom.** A coupled run had its second program on nodes of its own. That began in the first program's directory, and read other input with status 0.

**Cause.** a6ed3c2f carried `-wdir` to every later part. Intel's proxy on each node merely stays where it last changed to.

**Fix.** A part inherits by node. One that Intel would split over two directories is refused, and must give its own. The present directory counts as none, or `-wdir $PWD` would be refused (`mpi/intels-wdir-is-the-present-one`).

**Cost.** That refusal. On a shared node, Intel also resolves a later relative `-wdir` from the earlier one, and ferry does not.

**Test.** `mpi/intels-wdir-reaches-other-nodes`.

**Found by.** An independent tester (a model).
