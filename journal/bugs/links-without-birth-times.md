# Without times of birth, hard links came home as separate files

**Symptom.** Their contents were right.

**Cause.** Such a file is known only by the name with which it arrived, so its names had different originals.

**Fix.** All names of a copy share its original.

**Cost.** None.

**Test.** `merge/link-without-birth-times`.

**Found by.** An independent tester (a model).
