# Under `ulimit -f`, kept output killed the agent

**Symptom.** A job without a launcher printed more than one file may hold. Its agent was gone, and `ferry attach` found no job.

**Cause.** The spool was a file, and SIGXFSZ had its default action.

**Fix.** The spool [needs no file](spool-on-hung-disk.md). The agent ignores SIGXFSZ, since it writes other files too; ranks still
start with the default.

**Cost.** That of the spool.

**Test.** `control/spool-exceeds-file-size-limit`.

**Found by.** The reviews of 0432b01.
