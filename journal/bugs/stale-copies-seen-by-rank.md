# A rank found another's stale copies among its output

**Symptom.** A sum over a directory was 3 and not 1.

**Cause.** Stale copies stayed in the program's directories.

**Fix.** They go into `.ferry-stale-UID` above the rank's directories. Where that is impossible, they are a difference that refuses another rank.

**Cost.** The names of stale copies have changed.

**Test.** `process/stale-copies-seen-by-rank`; `test_stale_copies_wait_above_the_ranks_directories`.

**Found by.** The reviews of 0432b01.
