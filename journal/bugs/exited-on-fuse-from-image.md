# "May lose power" was said of a node with an exited rank's only result, on a FUSE disk made from an image

**Symptom.** Each node had a FUSE disk of its own, from one image. A rank wrote `out/result` there and exited, and the drain of its node succeeded.

**Cause.** Two nodes counted as seeing one file system if any sample had the same time of change on both. The top directory was a sample, and still had the image's time.

**Fix.** A note has the first file that the rank opened for writing there, and when. Only times since then count. The top counts only if no sample has changed at all, as when the rank has
merely opened its input for update.

**Cost.** One more note for each file system. A drain is refused with `exited-files` if all that the rank has touched on a shared FUSE mount keeps changing.

**Test.** `process/exited-on-fuse-from-image`.

**Found by.** A tester of files.
