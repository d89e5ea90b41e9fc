# `ftok` gave another key after a move

**Symptom.** A rank made a key from a file that travels with it. After a move the same call gave another key.

**Cause.** The C library's `ftok` asks the kernel directly, and so saw the copy's inode number.

**Fix.** The preloaded library computes the key from its own `stat`. `fts_children` still shows true numbers.

**Cost.** None.

**Test.** `state/key-of-moved-file`.

**Found by.** An independent tester (a model).
