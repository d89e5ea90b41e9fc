# With no move, cancelling a thread in `open` aborted the rank

**Symptom.** `pthread_cancel` of a thread in `open`, `fopen` or `wait4` ended the rank with SIGABRT, and so did an exception from
a callback of `nftw`.

**Cause.** The system's unwinder called the personality routine of libferry.so, whose private unwinder was not initialised.

**Fix.** The wrappers are compiled without exceptions, so their frames have no such routine.

**Cost.** Their destructors do not run in such an unwinding. A process that has left `nftw` or `scandir` that way counted as
walking a tree, until [a later fix](walk-left-by-cancel.md).

**Test.** `process/cancel-in-open`.

**Found by.** The reviews of 0432b01.
