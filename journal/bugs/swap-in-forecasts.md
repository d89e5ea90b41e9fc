# Swapped and shared memory is counted wrongly

**Symptom.** With a little swap, 8 MiB of a sparse shared mapping need 618 MiB, and the drain is refused. `ferry status` forecasts 2 MB for a drain of 211 MB.

**Cause.** By the code, any swapped page makes a shared mapping count whole, and the forecast reads only resident private memory.

**Fix.** None yet; none has been tried.

**Cost.** None.

**Test.** `memory/forecast-misses-shared-memory`, `memory/forecast-misses-swap` and `memory/swapped-page-bars-drain`, expected failures. The last two need swap.

**Found by.** An independent tester (a model).
