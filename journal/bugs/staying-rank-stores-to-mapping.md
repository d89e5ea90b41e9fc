# A file that a staying rank writes through a mapping counts as a conflict

**Symptom.** One of two independent ranks moved. The other went on storing into its mapped file, and the job soon ended, with 125. The outdated duplicate was called the job's version. The right one kept the name.

**Cause.** A store to a page that is already dirty sets no time. Other bytes under the same times count as a bad disk, unless a writer still has the file open.

**Fix.** A drain mostly hides it, since its sync cleans the pages. The departure would have to record that the file was mapped.

**Cost.** None.

**Test.** `returns/staying-rank-stores-to-mapping`.

**Found by.** An independent tester (a model).

**Since then.** Fixed for the job's own ranks: the [seal](../seals.md) lists what they have mapped after a departure. A process outside the job is [a tie](../seals.md#renewal).
