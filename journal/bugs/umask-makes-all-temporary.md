# Under umask 077, ranks with one work directory were joined

**Symptom.** Each rank made, used and removed `work` on its own node in every step. A drain joined two, and one read the other's data.

**Cause.** Every new private directory counted as one from `mkdtemp`, and was forgotten at its removal.

**Fix.** The mode that the call asks for decides, and not what the umask leaves.

**Still open.** A program that itself asks for mode 700 under a fixed name is not covered (`process/private-directory-joined`). Python's `tempfile` makes the very same call, and nothing in it shows that a name is random. Counting both barred plain drains: see [work files](work-files-bar-a-drain.md).

**Cost.** Under such a umask, moves are refused as under any other.

**Test.** `process/umask-joined`.

**Found by.** A tester of moves.
