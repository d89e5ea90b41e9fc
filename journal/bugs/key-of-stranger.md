# Root's agent took another user's key file

**Symptom.** A user who made `$FERRY_HOME/key` before root started an agent could run commands as root.

**Cause.** `read_secret` checked the file's mode and not its owner.

**Fix.** The file must belong to this user or to root. So must a link in its place, which could lead to a private file with known contents.

**Cost.** Root can no longer read a user's key file with `--key`, and needs a copy.

**Test.** `security/key-of-stranger` and `security/key-behind-strangers-link`.

**Found by.** The reviews of 0432b01.
