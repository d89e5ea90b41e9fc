# A replaced machine kept the job's key

**Symptom.** After `ferry replace`, the old machine's `$FERRY_HOME/keys` still had the key with which to run code in the job.

**Cause.** A replaced agent left without removing anything.

**Fix.** It removes its host's copy, unless the job was launched with that `FERRY_HOME` from a host that is not all of its nodes.

**Still open.** A machine whose agent has ended never hears of its replacement. To keep the key only in `/dev/shm` was tried. `ferry rejoin` on a rebooted node with a `FERRY_HOME` of its own then could not get the key: "its agent does not see this host's" directory. Until it is replaced, that machine must be able to return, so only a change of the key in a running job would close this. That was not built.

**Cost.** A replaced agent leaves one `unlink` later. Commands on its host must ask an agent for the key.

**Test.** `security/replaced-machine-keeps-key`. `security/dead-machine-keeps-key` is expected to fail.

**Found by.** Not recorded. The manual stated it as a limit.
