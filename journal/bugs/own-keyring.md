# A rank's keys were gone after a move

**Symptom.** A rank that had joined a session keyring, or added a key to its login's, could not read its key after the move. The job exited 0.

**Cause.** Keys live in the kernel, and nothing asked for them.

**Fix.** The freeze asks each thread for its keyrings, and lists the session's and the user's. A keyring or a program's key that the agent did not have when the rank arrived refuses the move,
under `--accept credentials`. The keyring of an ssh or Slurm session does not: each node has its own.

**Cost.** One more batch of calls for each thread in the freeze; not measured. Ranks with keys of their own are refused, and so are those whose login has got a key since they started.
The agent and the frozen rank now call `keyctl`, so a seccomp filter must not kill for that. A key that is changed in place, or added to a keyring within an inherited one, is not seen.

**Test.** `limits/own-keyring`, `limits/key-in-inherited-keyring`, and `limits/inherited-keyring`, which must move.

**Found by.** The reviews of 0432b01.
