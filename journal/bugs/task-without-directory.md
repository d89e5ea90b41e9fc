# A step failed where a node lacked the working directory

**Symptom.** A script made a local directory, entered it, and ran `srun mkdir -p` to make it on the other nodes. Slurm starts those tasks in `/tmp`. ferry failed the step with 125.

**Fix.** Under srun's rules such a rank starts in `/tmp`, and says so. Under the other launchers' it still ends the job.

**Test.** `batch/step-from-first-nodes-directory-fails`.

**Found by.** An independent tester (a model).
