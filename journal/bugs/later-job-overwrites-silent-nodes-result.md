# A later job on the spare replaced a silent node's result

**Symptom.** A first node was silent at the job's end, so its files got their names on the spare. A later job wrote one of them there. `ferry recover` then gave the first node that version, with status 0, and the first job's was on no node.

**Cause.** The names were hard links into the store that stays for that node. Whatever the store had counted as the job's.

**Fix.** While the store stays, the names get copies: the job's output first, then its input, in up to half of the free room on the disk or under a quota, and in up to 16 MiB of a tmpfs. What does not fit, or cannot be copied with its owner and attributes, is still linked. If such a file no longer has the contents of the inventory, it is not delivered, the first node keeps its own version, and `ferry recover` names it and exits 1.

Three other ways were considered and not built. The comparison with the inventory alone cannot bring back a version that only the store had. Copies in the store would lose the inodes by which it knows renames and links. To leave files that do not fit without names would take them from the script's next step.

**Cost.** The end of such a job takes the time of one local copy, and its files take up to twice their room until `ferry recover`. A write on the spare no longer reaches the first node. A linked file that is overwritten is still lost, if the first node does not have it, but no longer in silence.

**Test.** `returns/later-job-overwrites-silent-nodes-result`, `returns/overwritten-on-full-spare`. Later also `returns/large-result-overwritten-on-full-spare`.

**Found by.** An independent tester (a model).

**Since then.** Fixed. Output [is never linked](../seals.md#a-copy-that-stays-is-inert). If it does not fit twice, the store waits and the status is 125. `returns/overwritten-on-full-spare` demanded status 0 and a name for that file, and now demands that both results come home.
