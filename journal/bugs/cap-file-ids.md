# A staged file changed its inode number

**Symptom.** The rank had looked at 4,096 other files since.

**Cause.** The ring of seen files overwrote it.

**Fix.** Once the ring has wrapped, the files in the rank's directories keep their numbers too, up to 131,072.

**Cost.** The freeze of such a rank walks those directories once more.

**Test.** `limits/cap-file-ids`.

**Found by.** The reviews of 0432b01.
