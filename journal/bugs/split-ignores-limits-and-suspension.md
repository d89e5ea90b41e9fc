# A split used up the user's submissions, and a suspended node the job's time

**Symptom.** Under `MaxSubmitJobs`, Slurm refused the next job of a chain. Under `PreemptMode=SUSPEND,GANG`, an owner suspended one node, and the job ended with `TIMEOUT`.

**Cause.** The split read neither setting.

**Fix.** The job stays whole where Slurm suspends jobs, and where its nodes would take over half of the submissions that are left.

**Cost.** Those jobs are not split. Half is a compromise: ferry cannot know how many jobs the user will submit, and most sites have some high limit.

**Test.** `clients/split-uses-up-submit-limit`, `batch/suspended-node-uses-up-time-limit` and `SplitPlan.*`.

**Found by.** An independent tester (a model).
