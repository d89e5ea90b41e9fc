# A rank cannot reach another rank's multiprocessing.Manager

**Symptom.** Two Python ranks of one node shared a manager's dictionary. The second failed with `FileNotFoundError`, although
the job had set `TMPDIR`. It works under `mpirun`.

**Cause.** The manager's socket is bound in its rank's scratch directory, so that it can move. No other rank sees that
directory.

**Fix.** None yet. The socket would have to be bound where it was asked for, and to move from there while only its own rank is
connected.

**Test.** `process/manager-of-another-rank`, which is expected to fail.
