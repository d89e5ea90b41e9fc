# A moved rank could not use some memory barriers, or execute a memfd

**Symptom.** `membarrier` with `SYNC_CORE` gave `EPERM`, and `fexecve` of an open memfd gave `ETXTBSY`.

**Cause.** Only one registration of `membarrier` was kept. The memfd was opened anew for writing, which, unlike `memfd_create`, takes write access.

**Fix.** All registrations are kept; the global one where the kernel shows it, since Linux 6.3. The first descriptor of a memfd for reading and writing is that of `memfd_create`.

**Cost.** The image has a set of registrations in place of a flag.

**Test.** `process/membarrier-and-memfd`.

**Found by.** The reviews of 0432b01.
