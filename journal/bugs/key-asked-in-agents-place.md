# Under Slurm a forger could ask for the key in an agent's place

**Symptom.** Whoever could forge packets in `srun`'s streams got the root key encrypted to a public key of their own. They could also give an agent a
key of their own.

**Cause.** [The exchange](root-key-through-srun.md) was not authenticated.

**Fix.** Where Slurm uses MUNGE, the command that `srun` runs has a new secret in a credential that only the job's user can open. The request and
the answer are signed with it. A container may have no way to MUNGE, so a first `ferry agent` asks for the key outside it, and then executes the
agent's command with the key on a pipe. Where Slurm does not use MUNGE, ferry has no such channel, and the bug is open.

**An attempt without MUNGE.** The agent published its public key in `$FERRY_HOME/jobs`, and the launcher answered only such keys. `security/key-asked-without-munge` passed. But a launch
whose nodes did not share the launcher's `FERRY_HOME`, which works today, got no key. To fall back there would let a forger choose the fallback. And whoever forges `srun`'s packets can
[forge those of plain NFS](key-for-whoever-writes-home.md) too. It was dropped.

**Cost.** One more query at the launch, one more `exec` on each node, and 290 bytes for each answer. The nodes need `libmunge.so.2`, as Slurm does,
and must be able to run ferry outside a container. The job's spec has a new field.

**Test.** `security/key-asked-in-agents-place` and `KeyRequest.*`. `security/key-asked-without-munge` is expected to fail.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
