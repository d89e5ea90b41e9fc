# `--gone` for one lost copy gave up everything about a living node

**Symptom.** ferry advised `--gone NODE` for a lost copy. That also gave up another job's intact copy there, and closed the record of the node's own outdated files. The next job read them.

**Cause.** No agent was started on a node that `--gone` named.

**Fix.** The node is called like any other, unless it is silent. It gives up only what it cannot find. As a first node it gets its files, which also get their names on the holder, as before.

**Cost.** `--gone` waits for one probe of a silent node.

**Test.** `returns/gone-gives-up-other-jobs-copy`, `returns/gone-holder-is-a-first-node`.

**Found by.** An independent tester (a model).
