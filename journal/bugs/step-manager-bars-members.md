# With Slurm's step manager, no other allocation can be used or given back

**Symptom.** With `enable_stepmgr`, every launch on a member failed with "Invalid job id". Past that, a drained member was never given back.

**Cause.** `SLURM_STEPMGR` still named the script's node. And a step manager without steps gives the same list as one that is silent: on 24.11 and 26.05, `scontrol show step` and `squeue --steps` printed the same with the node idle, stopped and switched off.

**Fix.** The variable is unset for another allocation. Where the list is in doubt, `sure_steps_of()` asks from within a step, and believes a list that has that step. For the same reason, root's `ferry status --all` asks every user with a running job on such a site. That part was only read in Slurm's source, and has no test.

**Cost.** One short step before a node is given back.

**Tests.** `clients/step-manager-bars-other-allocations` and `clients/step-manager-keeps-drained-member`.

**Found by.** An independent tester (a model).
