# Drains failed for obstacles that did not exist

**Symptom.** A rank that rotated its files was refused for a different file or a hard link.

**Cause.** Its files were listed while it ran, and the refusal was final.

**Fix.** A refusal of that list is final only the second time. A hard link needs a link count above one, and the forecast leaves out written files in
any directory that both nodes see.

**Cost.** A lasting refusal takes a second attempt, 0.1 s later.

**Test.** `process/replaced-file-taken-for-another`, `process/rename-taken-for-hard-link`.

**Found by.** The reviews of 0432b01.
