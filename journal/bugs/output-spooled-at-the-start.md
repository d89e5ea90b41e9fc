# At a job's start, a blocked reader did not hold the ranks back

**Symptom.** `test_a_blocked_reader_holds_up_neither_signals_nor_heartbeats` failed in 8 of 100 runs on a busy machine. A rank had written 6 MB and ended,
although nobody read the job's output. Nothing was lost.

**Cause.** A rank can start some milliseconds before its node has a way to the launcher. The node took the launcher to be away, and spooled up to 64 MiB.

**Fix.** A node that has never had a launcher spools only after 3 s.

**Cost.** If the launcher dies during the launch, a rank that writes much waits for up to 3 s.

**Test.** `SpoolLimit.SpoolsNothingWhileTheLauncherIsStillExpected`, and the test above.

**Found by.** A developer, in a run of `make test`.
