# ferry cleared a program's dlerror when the C library loaded a module

**Symptom.** With no move, a `dlopen` failed, and the program called `backtrace` or `iconv_open` before it printed the reason. It died of SIGSEGV, or printed freed memory.

**Cause.** ferry [notes new libraries before their constructors](library-that-came-with-another.md), by calls that clear the error. It did so for the C library's own modules too.

**Fix.** It does not for a library in the system's directories, which gets no note anyway, or for `libgcc_s`. A module for NSS or iconv from another directory still clears the error.

**Cost.** None.

**Test.** `process/dlerror-lost`.

**Found by.** A tester of recent fixes.
