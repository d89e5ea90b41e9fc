# A wrapper with `exec 100>file; flock 100` ended the job

**Symptom.** The job ended with 125 and "this rank has lost its agent".

**Cause.** The agent's socket was descriptor 100, which is a common choice for a lock.

**Fix.** It is descriptor 113. A wrapper that replaces that one still stops the job, with an error that names the number and the
cure.

**Cost.** None.

**Test.** `process/descriptor-100`.

**Found by.** The reviews of 0432b01.
