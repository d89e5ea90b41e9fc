# A rank that kept receiving passed over only 4 MiB a second

**Symptom.** A rank needed a message that came after 400 MB of short ones from the same sender, and meanwhile received others.
Since [the bound on unexpected messages](streams-to-one-rank.md) held, it had not come after 45 s.

**Cause.** While a crowded rank received anything, it relieved one sender by one window in 250 ms.

**Fix.** A sender is relieved quickly if an open receive or a vain probe names it, and the program takes none of its messages.

The rest stayed open for a time. A receive from any source, or from a third rank that waits for the sender, does not say which sender is needed, and Open MPI 5 shows
ferry no receive at all. Such a rank looks like one that takes one long stream after another, and a faster rise would undo that one's bound.

It was tried to let a receive from any source name all senders, once it had stayed open for an interval (86c7abb7). That was undone, since such a receive may have nothing to do with the streams.
An independent tester (a model) gave a rank that takes streams in turn an open receive for error reports. It grew by 750 to 905 MiB in place of 55 (`mpi/streams-beside-wildcard-receive`).

Later, [offers](../flow-control.md#data-stays-with-its-sender) let a message pass those that their sender does not wait for, and messages of up to 8 KiB got the quick rate from any sender. The slow rate is left for longer messages whose sender waits for each.

**Cost.** A rank that takes streams in turn, and has a receive open for each sender's last message, takes in their short messages at the faster rate.

**Test.** `mpi/busy-rank-passes-over-slowly`, `mpi/busy-rank-names-no-sender` and `backlog_test.cpp`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
