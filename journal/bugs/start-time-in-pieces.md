# `cut` and `fscanf` read a new start time after a move

**Symptom.** A script that knew a process by field 22 of `/proc/PID/stat` took it for another after a move.

**Cause.** The line was translated only where a call returned it whole. `cut` takes single characters from the buffer of a stream, and `fscanf` parses that buffer.

**Fix.** The line is translated in the stream's buffer when `__uflow`, `fgetc` or `getc` has filled it, and before `fscanf` reads it. `getline`, `fread_unlocked` and `fgets_unlocked` are translated too.
`scanf`, wide streams, and `fscanf` in a program compiled as C89 or C++98 still see the new time.

**Cost.** One more indirect call in each `fgetc` and `getc`, and one `statx` in an `fscanf` that finds the buffer empty. Neither was measured.

**Test.** `apps/start-time-by-getdelim` and `apps/start-time-by-fscanf`.

**Found by.** An independent tester (a model).
