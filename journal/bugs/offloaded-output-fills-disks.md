# A script that moved its output away no longer freed the disk

**Symptom.** The script moved each finished file to a file server. Copies stopped after four files, and the rank got `ENOSPC` at the fourteenth.

**Cause.** Removed copies still counted as room in use, and no removal reached the store.

**Fix.** Only copies that are there count. When its disk runs short, the holder removes a file whose very version the script has taken away. It compares the digest, renames the file out of the ranks' sight, and looks at it again there.

**Cost.** Such a file is not saved in `removed.ferry-ID`. The ranks can no longer read it, as without ferry.

**Tests.** `files/offloaded-output-fills-disks`.

**Found by.** An independent tester (a model).
