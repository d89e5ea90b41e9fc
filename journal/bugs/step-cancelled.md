# After `scancel` of the job's step, the launcher took a minute to exit, and blamed silent nodes

**Symptom.** Slurm had killed every agent and rank. The launcher waited for the node timeout, and then said that the nodes had been silent.

**Cause.** It learned from `squeue` that the step was gone, but took that only as leave to stop waiting after the timeout.

**Fix.** Once the step is gone the launcher calls every node, since the job may go on in another allocation. If each says that it has no agent of the job, the launcher
says that the step has ended, and exits with 125. If a node is silent, as one that was drained and is off, the node timeout still has to pass.

**Cost.** A search for an agent every 5 s, while the launcher is out of touch.

**Test.** `control/step-cancelled`.

**Found by.** Not recorded. It was among the known issues, without a test.
