# A spare whose file server hung kept the rank frozen

**Symptom.** The rank had a log open on a mount whose client stopped at the spare. After 90 s the move was still in its copy
phase, with no message.

**Cause.** The destination's worker was blocked, and nothing watched it.

**Fix.** That of [mount-hangs-in-freeze](mount-hangs-in-freeze.md). The destination also kills the new process, which would
otherwise keep its memory.

**Cost.** That of [mount-hangs-in-freeze](mount-hangs-in-freeze.md).

**Test.** `limits/destination-mount-hangs`, `limits/spare-with-hung-mount`.

**Found by.** The reviews of 0432b01.
