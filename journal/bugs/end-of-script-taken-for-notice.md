# The end of a split job was taken for one node's notice

Under `ferry sbatch`, only the script's allocation gets the SIGTERM of a time limit or of `scancel`. An independent tester (a model) found two faults that follow from that.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Tasks took 23 of Slurm's 30 s to write local restart files. Meanwhile the first node's ranks moved, so their files stayed in a store, and later jobs there were refused | The agent took the signal for a notice to its node | The script cannot outlast its node, so that agent closes the node but neither drains it nor exits | `batch/ending-job-moves-ranks-from-their-files` |
| After the first node had been drained, the ranks got no SIGTERM at all. They ran on until they were killed, and their files did not go home | A SIGTERM to an allocation that all ranks have left was not passed on, since another job may outlast that | A job of `ferry sbatch` cannot, so there it always counts as the job's | `batch/cancelled-job-leaves-drained-first-node-outdated` |

The first guess for the second row was that the drained node's agent exits too early, or that the other allocations are cancelled at once. The agents' logs showed that all were alive, and that the job had simply not ended.
