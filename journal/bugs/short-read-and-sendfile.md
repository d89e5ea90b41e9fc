# A freeze cut large copies and reads short

**Symptom.** `sendfile`, `copy_file_range`, `getrandom` and reads of `/dev/zero` or `/dev/urandom` returned early, in a program that gets no signal.

**Cause.** These calls end at a pending signal, as which a stop by ptrace counts. Only transfers on pipes and sockets were continued.

**Fix.** They go on on the trampoline too, up to the kernel's limit for one call. A copy into a pipe, and so `splice`, is left alone: it may be short without a move.

**Cost.** None measured.

**Test.** `process/short-read-and-sendfile` and `process/short-random-and-copy`.

**Found by.** The reviews of 0432b01.
