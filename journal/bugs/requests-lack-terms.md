# A request for a node has other terms than its job

**Symptom.** With `--gpus` or `--gpus-per-task`, only the first node kept its GPUs, with status 0. After the preemption of a node of an `--exclusive` job, its owner never got it. Under Slurm 26.05 every request was exclusive. A request could also wait for good, since it reached a minute into a reservation, or passed a QOS's `MaxWall`.

**Cause.** ferry copied only `TresPerNode`. It took `OverSubscribe=NO` for `--exclusive`, which 26.05 shows for any job, and 22.05 miscounts a node that one exclusive job has given up to another. It rounded the time up, and read only the partition's limit.

**Fix.** The terms come from `scontrol show job --details`, as it was before the split. A request names the GPUs and CPUs of the largest node, and is never exclusive. It has a `--time-min`: a minute less than its time, or half of it for a successor. A lower one would let the backfill shorten members that nothing threatens. The limits of the account, its QOS and the partition's QOS count too.

**Cost.** A job whose nodes have unequal GPUs stays whole. A successor with more CPUs than the node that it replaces may be shared.

**Tests.** `JobFacts.*`, `Limits.*`, `batch/gpus-only-on-first-node`, `reports/gpus-of-job-miss-other-nodes`, `batch/owner-never-gets-exclusive-node`, `clients/slurm-26-requests-whole-nodes`, `clients/successor-overlaps-maintenance` and `clients/qos-wall-limit-starves-script`.

**Found by.** Three independent testers (models).
