# `ferry watch` stopped working

**Symptom.** After ferry was installed again, the watch ran "ferry (deleted)". If no agent answered in the first 10 s, it exited. Either way no node
returned.

**Cause.** `own_executable` took the kernel's mark for a part of the path, and the watch took one failed call for the job's end.

**Fix.** The mark is cut off. The watch asks for the spec until the contact file is gone, or for an hour.

**Cost.** None.

**Test.** `control/watch-after-reinstall`, `control/watch-gives-up-at-start`.

**Found by.** The reviews of 0432b01.
