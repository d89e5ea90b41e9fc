# With no move, a wrapper's first call could deadlock with `dlopen`

**Symptom.** A plug-in's constructor waited for a thread that made a directory, and `dlopen` never returned.

**Cause.** Each wrapper looked up the C library's function at its first call, which needs the loader's lock.

**Fix.** All are looked up as the library is loaded.

**Cost.** Each program of a rank makes those lookups as it starts.

**Test.** `process/first-call-in-dlopen`.

**Found by.** The reviews of 0432b01.
