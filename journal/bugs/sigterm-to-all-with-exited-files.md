# SIGTERM to every agent did not end a job whose root stayed for files

**Symptom.** The root had only an exited rank's files. 80 s after the signals the job still ran.

**Cause.** A root without ranks did not look whether all agents were quitting, because it used to exit in 3 s. Since [it stays for files](sigterm-with-exited-files.md), nobody looked.

**Fix.** Such a root looks too.

**Cost.** None.

**Test.** `control/sigterm-to-all-with-exited-files`.

**Found by.** A tester of recent fixes.
