# A file dated before 1970 or after 2262 barred every drain, or the return

**Symptom.** `Invalid argument`, for a file that the job need not even use.

**Cause.** `to_timespec` gave negative nanoseconds, and 64 bits of nanoseconds overflowed.

**Fix.** It rounds down. Beyond 285 years from 1970 a tick stands for a millisecond. A wider type would have changed the format of stores.

**Cost.** Such a far date loses what is finer than a millisecond.

**Test.** `home/time-before-1970` and `time-of-staged-file`.

**Found by.** An independent tester (a model).
