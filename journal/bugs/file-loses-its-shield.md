# A private file became readable for all

**Symptom.** Its directory had mode 700 at the source, and 755 at the destination.

**Cause.** Only directories were protected in that case.

**Fix.** A file is too: the move needs `file-attributes`, and the copy is private.

**Cost.** Such moves are refused unless accepted.

**Test.** `security/file-loses-its-shield`.

**Found by.** The reviews of 0432b01.
