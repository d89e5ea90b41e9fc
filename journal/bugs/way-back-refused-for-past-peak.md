# One short cut parted a group for good

**Found by** an independent tester (a model), in release 0.4.0.

**How it showed.** The spare was cut off for 12 s between two waves. The source then refused its own rank for a past peak of memory, the drain never returned, and the job ended with 125.

**The cause.** The way back was booked like a move to a shared node. Once it had begun, the way forward was never tried again, and one failed wave barred that way in any case.

**The fix.** The way back accepts past peaks, since it only restores the old state. After it has failed, [the parting](../the-parting.md) tries the two ways in turn, and a later wave can be repeated. A further attempt may stall the job, so they become rarer.

**The tests** are `waves/way-back-refused-for-past-peak`, `test_the_rest_follows_after_the_way_back_has_failed_too` and `Parted.TriesBothWaysUntilItStopsAJobThatWaits`.
