# Outside Slurm, later runs started beside the wrong files

An independent tester (a model) found these with `--borrow-command`, `--release-command` and spares. The cases are in `tools/`.

| Symptom | Cause | Fix | Case |
|---|---|---|---|
| Two jobs left one node for different spares or borrowed machines. Both reruns started on one of those, and one read its restart file as of the drain, with status 0 | The records have one heir or successor for each host. That machine has the other job's files too, since each job carries all of the user's | A launch that would follow one of two such lines is refused, and names both machines | `two-jobs-get-one-heir`, `two-jobs-get-one-successor` |
| A rerun started on a released host, had its restart file set aside, and began at day 0 with status 0 | Only `--nodelist` under Slurm counted as asking for that very node. The record of released hosts is missing after a loss of the launcher, and holds for one session | Outside Slurm the user names every host, so the same program from the same directory is refused there | `rerun-after-loss-starts-on-released-host`, `next-day-starts-on-released-host` |
| After the launcher's host lost power, the next job read the first node's old files | The note that a job had begun on the heir was never synced | Notes outside an allocation are synced before the ranks start | `power-loss-forgets-heir` |
| A run was refused if a released host's ranks had gone to a spare | Only borrowed machines counted as successors | The record is written after the files have got their names, and takes the spare that has them | `released-host-has-spare-as-successor` |
| A machine that had got its place and the newest files back stayed barred | Nothing lifted the note of its first replacement | A delivery of the same root to it lifts that | `returned-successor-stays-barred` |
| A line that named a replaced machine by its address read its old files | The note was matched by name alone | It is matched by address too | `replaced-machine-under-another-name` |
| `ferry recover` exited 0 without the files of a dead job of an older release | Standing agents of that release refuse every call, which passed for a running job | If the job's own release cannot show its state, that is in doubt, and the status is 1 | `recover-takes-dead-job-for-running` |
| `ferry recover` and every later launch aborted with `std::out_of_range` | Vacant places were left out of a list that its readers index by node | The list has an entry for each place | `recover-crashes-after-borrowing` |

For the first row, the other option was to choose the heir by the job's directory. Two jobs can share a directory, and a third may read the output of both, so no choice can be shown to be right. The price is that such a script stops until its hosts are named.
