# A hung disk hid what an exited rank had left in its TMPDIR

**Symptom.** A rank left its result in the `TMPDIR` that ferry had supplied, and exited while that disk hung. After 20 s a drain of its node
exited with 0, although the node had the only copy.

**Cause.** The keeper notes those files as it puts them in place. The agent stops waiting for a keeper after 20 s, so that the job can end, and then forgot
that the notes were incomplete.

**Fix.** The agent remembers such a keeper until it ends. Meanwhile a drain exits with 1, and names the rank.

**Cost.** Such a drain needs `--accept exited-files`, even if the rank has left nothing.

**Test.** `tests/system/test_power_loss.py -k tmpdir_of_an_exited_rank`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
