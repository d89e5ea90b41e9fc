# "May lose power" was said of a node with the only copy of a rank's result

**Symptom.** A rank wrote its result to its node's disk and exited. The drain handed over its status and output, and exited with
0. The file was not even synced.

**Cause.** The notes of a rank ended with it, and the handover knew no duty for files.

**Fix.** The agent keeps an exited rank's notes. A drain syncs its files, and asks the node that takes the rank over whether it
sees their file systems. If not, or if the sync fails, the drain exits with 1 and names a file. It hands the rank over first, so
that the job survives a node that is reclaimed all the same.

**Cost.** Such a drain needs `--accept exited-files`, or the files must be moved away. The stream that carries an exited rank
begins with one more exchange.

**Test.** `limits/exited-ranks-output`, `process/drained-disk-not-synced`, and `tests/system/test_power_loss.py -k exited`.

**Found by.** The reviews of 0432b01.
