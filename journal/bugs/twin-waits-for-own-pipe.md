# A twin that waited for its own pipe froze the job for a minute

**Symptom.** A rank wrote to a pipe and read from it in each step. With `--method replay` the freeze lasted 60 s.

**Cause.** A twin's writes go nowhere, and its pipes never have anything to read. Only waits in a file system counted as a hang, since idle threads rightly wait for pipes.

**Fix.** The destination gives a twin up after 2 s in which it reads none of its log, and its main thread waits for a descriptor with no timeout, or all its threads wait with none.
Failing the read at once was not chosen: an idle thread would then spin or end the twin, where today it does no harm. A twin that polls with timeouts is still not found.

**Cost.** One read of `/proc` for each twin, four times a second.

**Test.** `test_a_forced_replay_gives_up_a_twin_that_waits_for_its_own_pipe`.

**Found by.** The fault tests of replay.
