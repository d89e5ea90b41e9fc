# The job stayed frozen while a file system hung at the destination

**Symptom.** A server stopped answering the destination during a stop-and-copy, and the whole job stood for as long as it was
watched.

**Cause.** The copy had no deadline.

**Fix.** That of [mount-hangs-in-freeze](mount-hangs-in-freeze.md).

**Cost.** That of [mount-hangs-in-freeze](mount-hangs-in-freeze.md).

**Test.** `memory/destination-disk-hangs-in-freeze`.

**Found by.** The reviews of 0432b01.
