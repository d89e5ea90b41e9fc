# Swapped and shared memory is counted wrongly

**Symptom.** With a little swap, 8 MiB of a sparse shared mapping need 618 MiB, and the drain is refused. `ferry status` forecast 2 MB for a drain of 211 MB.

**Cause.** The forecast read only resident private memory. And `mincore` shows a swapped page as a hole, so any swapped page makes a shared mapping count whole.

**Fix.** The forecast adds swapped private memory, and the shared memory of the rank's process that has most. The sparse mapping is not fixed, and no fix has been tried. One could read its pages back with `MADV_WILLNEED` before the search for holes, but a node that swaps may send them out again at once.

**Cost.** The forecast also counts the rings between ranks, which a drain does not carry.

**Test.** The lab's `test_the_forecast_of_a_drain_counts_pages_in_swap`, `memory/forecast-misses-shared-memory` and `memory/forecast-misses-swap`. `memory/swapped-page-bars-drain` is an expected failure. The last two need swap.

**Found by.** An independent tester (a model).
