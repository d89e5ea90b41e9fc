# A launch failed just after the controller's restart

**Symptom.** The launch exited 125, and `srun` said "Memory required by task is not available".

**Cause.** The first guess was that Slurm 22.05 loses a job's memory if it shrinks after a restart. Plain `srun` then failed with every option for memory and CPUs, which seemed to confirm that. But it worked as soon as any step had waited for the nodes first. For some seconds after its start the controller counts all nodes as silent, and refuses a step that names one with that wrong reason. So the shrink had nothing to do with it, and any launch could fail.

**Fix.** The decision to split, and each launch of a split script, waits until Slurm has heard from its machines.

**Cost.** One more `sinfo` for each launch. A restart between that question and the step still fails the launch, as it fails `srun` under `sbatch`.

**Test.** `test_the_controller_is_away_for_longer_than_a_command_waits` and `test_a_launch_just_after_a_restart_waits_until_the_controller_has_heard_from_the_nodes`.

**Found by.** The developer, by a test.
