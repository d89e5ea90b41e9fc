# Holes that were dug, and space that was reserved, did not come home

**Symptom.** `du` on the first node gave the old sizes.

**Cause.** Only bytes were compared.

**Fix.** A file whose time the group has set, and whose allocated size differs from the node's by over 64 KiB and 0.1%, is brought home.

**Cost.** Between file systems that compress differently, a file that was only touched is sent again.

**Test.** `home/holes-made-after-move`.

**Found by.** An independent tester (a model).
