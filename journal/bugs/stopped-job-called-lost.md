# A launcher called a stopped job lost

**Symptom.** `ferry stop` was given while the launcher was out of touch for some seconds. The launcher then exited 125, and said that every node was lost.

**Cause.** The stop takes the output of a job that has no launcher, and the agents then leave the job. They told the returning launcher how it had ended, but a launcher took no such word, lest it report a success whose output it lacks.

**Fix.** It takes a status other than 0 if another command has had the output, and says so.

**What is left.** Agents that ssh or Slurm has started exit with their job, so nobody is left to tell. Keeping them for a launcher that may never return would hold their nodes.

**Test.** `audit/stopped-job-is-called-lost`.

**Found by.** An independent tester (a model).
