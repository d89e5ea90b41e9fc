# Data that root's rank read through io_uring during the pre-copy was missing after the move

**Symptom.** 27 or 28 of 64 registered pages had their old contents, and the job exited 0.

**Cause.** The tracker was trusted while `VmPin` was zero. io_uring does not count the pages of a process that has `CAP_IPC_LOCK`.

**Fix.** That of [direct-read-in-pre-copy](direct-read-in-pre-copy.md): the freeze digests every page.

**Cost.** The same.

**Test.** `limits/io-uring-in-pre-copy`.

**Found by.** The reviews of 0432b01.
