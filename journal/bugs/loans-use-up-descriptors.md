# A rank with a window ran out of descriptors

**Symptom.** Under a low `ulimit -n`, a program's `open` failed with "Too many open files", although it left links their third of the limit.
The audit's `crowd` ended so in 3 of 17 jobs.

**Cause.** Each link within a node held the two descriptors of its peer's lent memory until the service thread next ran. And peers' calls
could take the links to one and a half times their third.

**Fix.** The thread that reads a loan maps it and closes its descriptors at once. The third now holds all links and two arriving descriptors.

**Cost.** In a job with more ranks than that third, links that rest are closed from two ninths of the limit on: 226 links in place of 341,
with 1,024 descriptors. An all-to-all then dials more often.

**Test.** `mpi/loans-use-up-descriptors`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
