# A mapped file arrived torn, and stayed so behind its marker

**Symptom.** The first node got a mix of two steps under the real name, then `done`, and no correction. One long `write()` did the same. A log that was truncated during its transfer gave a copy with zeros that no rank had written.

**Cause.** The holder trusted size and time. A store to a dirty page sets no time, and `write()` sets it at its start.

**Fix.** A file that has a writer is read at the look and again as it is sent, and the digests must agree. It is read at each later look until its writers have gone. Any other file whose time of change has moved is read twice too. The first form searched only below each rank, and so missed a helper that the keeper had adopted.

**Cost.** Such files are read once more for each look. The pause between looks grows with that, so that it takes 5% of a core at most.

**Tests.** `files/mapped-restart-is-old-behind-marker`, `files/ended-mapping-precedes-its-marker`. The long write and the truncation take the same path, and have no case of their own.

**Found by.** An independent tester (a model), and the zeros by a reviewer (a model).
