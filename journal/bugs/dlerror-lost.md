# ferry cleared a program's dlerror when the C library loaded a module

**Symptom.** With no move, a `dlopen` failed, and the program called `backtrace` or `iconv_open` before it printed the reason. It died of SIGSEGV, or printed freed memory.

**Cause.** ferry [notes new libraries before their constructors](library-that-came-with-another.md), by calls that clear the error. It did so for the C library's own modules too.

**Fix.** It does not for the modules of iconv and NSS, for the libraries that they need, or for `libgcc_s` and `libidn2`. To pass over all of the system's libraries
was tried first, and brought back [the hang in a handler's exit](exit-in-handler-hangs.md).

**Cost.** After such a load the destructor has work again, so that hang is possible until the next `dlopen`.

**Test.** `process/dlerror-lost`, `process/dlerror-lost-by-idn`, `process/dlerror-lost-by-getpwuid`.

**Ended.** New libraries are no longer noted, since [the node moves whole](../store-in-a-move.md). `process/exit-in-handler-after-iconv` passes.

**Found by.** A tester of recent fixes.
