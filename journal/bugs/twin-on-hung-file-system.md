# A twin that hung in a file system held up the freeze

**Symptom.** A twin looked for a file on a server that hung at the destination. The freeze gave the twin up in time, and then
waited for good.

**Cause.** The thread that opens files for a twin was blocked, and ending the twin joined that thread.

**Fix.** That thread owns what it uses, and nobody waits for it. A twin that has been blocked for 2 s is given up.
If it stays blocked for 2 s after it was killed, the
move fails and is tried again without a twin.

**Cost.** One thread of the agent stays until the server answers.

**Test.** `memory/twin-on-hung-file-system`, `limits/twin-on-hung-server`.

**Found by.** The reviews of 0432b01.
