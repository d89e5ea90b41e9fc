# `cut` and `fscanf` read a new start time after a move

**Symptom.** A script that knew a process by field 22 of `/proc/PID/stat` took it for another after a move.

**Cause.** The line was translated only where a call returned it whole. `cut` takes single characters from the buffer of a stream, and `fscanf` parses that buffer.

**Fix.** The line is translated in the stream's buffer when `__uflow` has filled it, and before `fgetc`, `getc` or `fscanf` reads it. `fread_unlocked` and `fgets_unlocked` are translated too.
`scanf`, wide or unbuffered streams, a `getline` that the compiler has not turned into `__getdelim`, and `fscanf` in a program compiled as C89 or C++98 still see the new time.

The first attempt (3bbecf12) harmed jobs that never moved. An independent tester (a model) found all three.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| SIGSEGV in a library with a `getline` of its own | ferry's replaced it. C does not reserve that name, so its arguments are unknown | ferry does not define it | `apps/library-has-own-getline` |
| `getc` hung with its byte while another thread waited on the pipe | It locked the stream again to translate it | It fills the buffer first, and only in `/proc` | `process/getc-waits-for-other-reader` |
| `fclose` hung after a thread was cancelled in `fscanf` | The stream stayed locked | A clean-up handler | `process/cancelled-fscanf-keeps-lock` |

**Cost.** One more indirect call in each `fgetc` and `getc`, and one `statx` in each of these or `fscanf` that finds the buffer empty. Neither was measured.

**Test.** `apps/start-time-by-getdelim` and `apps/start-time-by-fscanf`.

**Found by.** An independent tester (a model).

**Left.** The remaining ways of reading are [a limit](../call-filter.md#what-is-left-and-why) (`limits/start-time-by-scanf`).
