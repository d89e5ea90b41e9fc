# A process that was stuck in the kernel refused the drains of jobs that it had nothing to do with

**Symptom.** A drain said "process N here is stuck in the kernel". Root sees every process, so any one that waited for a hung disk refused its jobs, as did a slow one. Tests that ran side by side failed now and then for it.

**Cause.** Such a process does not show its mappings. So every file that it could reach counted as mapped, and so did all files without a name, and anonymous memory.

**Fix.** ferry asks from the side of the file. The kernel counts the mappings of each page: `pagemap` says whether there is only one, and `/proc/kpagecount` gives root the number. The processes that can be read must explain them all.
The agent maps the other cached pages for a moment, and must be alone on each.

The first version also counted while the rank ran. A rank that kept mapping and closing files was then refused in one run of nine. So only the freeze and a dry run count, and `ferry status` does not.

A lease would also tell, but only if it is set on the rank's own open file, where it changes the owner of signals and makes other opens wait. That was not built at first.

That missed a process that has mapped a file but none of its pages, and [a lease now finds it](stuck-stranger-maps-untouched-page.md).

**Cost.** Only beside a stuck process: each rank reads the host's mappings again, and the page tables of its files. The refusal stays if the stuck process is a rank of the job, for a mapped file on a file server or on hugetlbfs, and before Linux 5.14.
For an ordinary user it also stays for a page that the job has mapped twice, another user's file, and a file that is mapped, removed and closed.

**Test.** `process/stuck-stranger-near-files`, which demanded the refusal and now demands the move, and `process/stuck-stranger-near-brief-files`. `process/stuck-stranger-maps-file` and `process/stuck-stranger-shares-page` keep the refusal.

**Found by.** The generated tests of files, and unit tests that ran beside the reproducers.
