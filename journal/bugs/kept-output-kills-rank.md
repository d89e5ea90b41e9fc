# A drain copied the kept output three times

**Symptom.** A detached job had printed 28 MB and then filled 92% of its node. A drain got its rank killed for memory. With 64 MiB kept, the agent's peak rose from 90 to 289 MB.

**Cause.** The output that waits for `ferry attach` was copied when it was packed, when that was encoded, and when the move's message was encoded. Only the destination booked its three copies.

**Options.** Booking the copies at the source would refuse the drain of a full node. So the copies had to go.

**Fix.** The spool is a queue of blocks of 16 KiB. A move shares them and writes them to its stream, and the destination reads them straight into its own spool. The destination books the output once.

**Tests.** `core/kept-output-kills-rank-in-drain` and `Spool.IsAQueueOfBytesWhoseSharedPartNeverChanges`.

**Found by.** An independent tester (a model).
