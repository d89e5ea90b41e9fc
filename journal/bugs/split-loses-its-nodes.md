# A split gives up nodes that do not come back as they were

**Symptom.** In a partition with `MinNodes=2` the script waited 15 minutes on an idle site, and with `--no-requeue` until its time limit. So it did behind hidden jobs, and behind a job that waited for the account's limit. A slow epilog wiped what the script had staged, with status 0, and a prolog's directory was missing.

**Cause.** ferry took an accepted request for one that would start at once, on a node that nothing had changed.

**Fix.** It tries a request with `--test-only`, and reads the requests' reasons before the shrink. If they would never start, the job stays whole. If they might start late, or the site has a prolog, an epilog or a job container, the nodes move out. A refused requeue is reported, and tried again.

**Cost.** On those sites a job is protected only once other nodes have come, and it pays one drain for each.

**Tests.** `SplitPlan.*`, `batch/partition-with-min-nodes`, `reports/partition-with-least-nodes`, `batch/epilog-of-split-wipes-staged-files`, `reports/prologs-scratch-is-missing`, `clients/job-at-quota-takes-split-nodes`, `clients/few-jobs-starve-split` and `test_a_script_gives_no_node_to_jobs_that_it_cannot_see`.

**Found by.** Three independent testers (models). The hidden jobs were a known issue.
