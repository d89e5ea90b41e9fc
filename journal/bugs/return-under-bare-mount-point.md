# Files went home beneath the mount point of an unmounted disk

**Symptom.** With the first node's disk unmounted, earlier output was dropped and later output was written where the next mount hid it. The job and `ferry recover` exited 0.

**Cause.** Nothing checked which disk the root was on. The bare mount point's old time of change made every missing file look as if the ranks had removed it.

**Fix.** A store notes its root's mount point. Another root with no mount there fails the return, and the copy stays. Another root on a mounted disk counts as a new disk, which gets all that is missing. The root's identity alone would not do: it cannot tell a bare mount point from a replaced disk.

**Cost.** One more small file in a store. A store of 0.2.0 lacks it, so its files are all restored beneath a bare mount point.

**Test.** `returns/first-disk-unmounted` and `recover-under-bare-mount-point`.

**Found by.** An independent tester (a model).
