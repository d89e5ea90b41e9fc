# Under Slurm the root key crossed the network in the clear

**Symptom.** Whoever read one packet of a launch could run code as the user while the job ran. A rejoin showed the job's key in the same
way, and so did any `--ssh` command that does not encrypt.

**Cause.** The key was written to the standard input of the command that starts the agents, and `srun` forwards that over plain TCP.

**Fix.** Under every launcher, each agent prints a new X25519 public key, and the launcher answers once for each node with the key encrypted
to it (`net/key_delivery`, `cli/launch/key_request`). A file under `$FERRY_HOME` would have needed a shared file system, which seldom
encrypts either. An agent [proves its public key](key-asked-in-agents-place.md) by MUNGE.

**Cost.** One more round trip at the start of each agent. Under Slurm every agent reads up to 290 bytes for each node. Agents are started
with `--ask-key` in place of `--key -`, and what starts them must pass both streams on as they come.

**Test.** `security/root-key-through-srun`, `security/keys-through-plain-shell` and `KeyDelivery.*`.

**Found by.** The reviews of 0432b01.
