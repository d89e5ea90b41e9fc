# Intel's `-wdir` misses later parts

**Symptom.** With `mpiexec -wdir run -n 4 ./ocean : -n 2 ./ice`, the second program read the input in the script's directory, with status 0.

**Cause.** Intel's mpiexec keeps `-wdir` until a later part on that node gives another. MPICH's does not, and ferry followed MPICH's for both.

**Fix.** Under Intel's rules, a part without a directory takes that of the last part on its nodes. At first it took that of the part before it, [wherever that ran](intels-wdir-reaches-other-nodes.md).

**Cost.** A line that relied on the old rule needs `-wdir .` in its later part.

**Test.** `mpi/intels-wdir-misses-later-parts`.

**Found by.** An independent tester (a model).
