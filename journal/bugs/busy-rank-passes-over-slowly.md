# A rank that kept receiving passed over only 4 MiB a second

**Symptom.** A rank needed a message that came after 400 MB of short ones from the same sender, and meanwhile received others.
Since [the bound on unexpected messages](streams-to-one-rank.md) held, it had not come after 45 s.

**Cause.** While a crowded rank received anything, it relieved one sender by one window in 250 ms.

**Fix.** A sender is relieved quickly if an open receive or a vain probe names it, and the program takes none of its messages.

A receive from any source names them all, once it has stayed open for an interval.

The rest is open. A receive from a third rank that waits for the sender, does not say which sender is needed, and Open MPI 5 shows
ferry no receive at all. Such a rank looks like one that takes one long stream after another, and a faster rise would undo that one's bound.

**Cost.** A rank that takes streams in turn, and has a receive open for each sender's last message or from any source, takes in their short messages at the faster rate.

**Test.** `mpi/busy-rank-passes-over-slowly`, `mpi/busy-rank-names-no-sender` and `backlog_test.cpp`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
