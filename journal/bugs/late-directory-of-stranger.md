# A moved rank wrote into another user's directory

**Symptom.** He had made a neighbour's directory at the destination, with a link in it.

**Cause.** Expected directories were made on demand, and never checked.

**Fix.** That code is gone. The rank moves with its neighbour, whose directories are checked before the commit.

**Cost.** Such moves are refused; [local-directories.md](../local-directories.md) lists them. Each call that takes a path makes two more system calls.
The manifest has changed.

**Test.** `security/late-directory-of-stranger`.

**Found by.** The reviews of 0432b01.
