# With no move, `closedir(NULL)` crashed

**Symptom.** The rank ended with SIGSEGV where the C library returns `EINVAL`.

**Cause.** The header declares the argument `nonnull`, so the compiler dropped the wrapper's check.

**Fix.** The check reads the pointer through a `volatile`.

**Cost.** None.

**Test.** `process/closedir-null`.

**Found by.** The reviews of 0432b01.
