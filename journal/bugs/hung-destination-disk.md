# A destination whose disk hung kept the rank frozen

**Symptom.** The disk of a spare's `/tmp` hung. The drain stayed in its prepare phase, or the job stood still until `ferry
cancel`.

**Cause.** The destination's worker waited for that disk, or for a keeper that did, without limit.

**Fix.** That of [mount-hangs-in-freeze](mount-hangs-in-freeze.md).

**Cost.** That of [mount-hangs-in-freeze](mount-hangs-in-freeze.md).

**Test.** `disks/hung-destination-disk`, `disks/hung-spare-disk`.

**Found by.** The reviews of 0432b01.
