# On a node that came back, every command said that no job was running

**Symptom.** The node had its own `$FERRY_HOME`, and lost power soon after it had joined. Its contact file was empty for the rest
of the job.

**Cause.** The file's name reached the disk before its contents, and an agent never replaced a file that existed.

**Fix.** An agent that joins replaces a contact file that it cannot read. The contents start for the disk at once; nothing waits
for them, so that a busy disk delays no launch.

**Cost.** None.

**Test.** `disks/contact-file-after-power-loss`.

**Found by.** The reviews of 0432b01.
