# Owners, groups, modes and flags were lost on the way home, or ended the job with 125

**Symptom.** A moved rank's `chown`, `chgrp`, `chattr +i` or `chmod` of the root never came home. A group or ACL given at home was lost. A `chmod` at home, or a rank's `touch`, made a conflict.

**Cause.** There were four definitions of an unchanged file, each with other fields, and a file was replaced or kept as a whole. The root itself was left out.

**Fix.** Each property is merged by itself against the version that left, the root's too. What a copy could not have, such as root's ownership, is no change.

**Cost.** A file with new rights at home is rewritten in place.

**Test.** `home/owner-changed`, `group-changed-while-open`, `mode-changed-at-home`, `mode-changed-under-writer`, `mode-of-root-directory`, `rights-given-at-home`, `flag-set-after-move` and `touched-while-home-writes`.

**Found by.** An independent tester (a model).
