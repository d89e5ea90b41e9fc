# A correct program under ThreadSanitizer exited with 66

**Symptom.** Two threads opened different files, and the sanitizer reported a race in libferry.so.

**Cause.** It saw the writes to the pool of path buffers, but not the atomics that hand a buffer on.

**Fix.** The pool tells the sanitizer, if the program has one.

**Cost.** The sanitizer then orders two threads that have used one buffer, and can miss a race of the program's between them.

**Test.** `process/thread-sanitizer`.

**Found by.** A tester of recent fixes.
