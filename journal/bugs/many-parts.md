# A launch line with many parts aborted the launcher

**Symptom.** 300 parts with an environment of 60 kB ended `ferry run` with an internal error, and left its agents waiting.

**Cause.** Each part had its own copy of the environment, and the job's spec outgrew the 16 MiB of a message.

**Fix.** Equal parts are sent once. A spec that is still over 14 MiB is refused with status 2, before any agent starts.

**Cost.** Hundreds of parts that all differ in a large environment are refused, which `mpirun` would run.

**Test.** `security/many-parts`, `control/large-launch-line` and `test_many_parts_share_their_environment_or_are_refused`.

**Found by.** The reviews of 0432b01.
