# Later runs went wrong after a second heir or successor

An independent tester (a model) found the first three, and saw the others once each. The cases are in `tools/`.

| Symptom | Cause | Fix | Case |
|---|---|---|---|
| After `ferry recover --gone` of an heir, the launch failed on the first node, which was still off | That node was tested for silence only while a store was owed to it | A drained node that has become a spare for its heir is always tested | `gone-heir-reopens-first-node` |
| Two jobs left one node for different spares, and one was run again before the other ended. The other's next run started on the wrong spare, with status 0 | A launch that followed an earlier one to an heir never asked whether the node had several | It asks, and is refused | `second-job-follows-first-jobs-heir` |
| With a `$FERRY_HOME` on each host, the later of two jobs ended with 125, and brought back a removed file | The successor notes a delivery only for jobs that it knows by their stores, and the other job's store was on a spare | It also knows the jobs in which it has that node's place | `two-jobs-conflict-on-successor` |
| An heir was replaced. The next run read the first node's old restart file, with status 0 | The record of drained nodes still named the replaced heir | The job's end, or `ferry recover`, notes the machine that has got its files | `replaced-heir-is-not-followed` |
| A first node became the heir of its own heir, and showed a file that a run had removed meanwhile | An heir's extra files were set aside only under Slurm, where the allocation dates them | Outside Slurm they are, at any age, if each spare of the job has had one of its places before | `first-node-as-heir-shows-removed-file` |
| An heir was replaced as an idle spare of another job, and the fix above sent the next run to the empty machine | No file had gone there | Only a machine from which a store has come is followed | `replaced-idle-spare-takes-heirs-place` |
| An heir was drained as an idle spare, and the next run read the first node's old files | The launch followed it to no heir, and fell back on the first node | It starts on that heir, which still has the files | `drained-idle-heir-gives-old-files` |

The first version of the fix for a first node as heir took any spare that had been an heir or had had one. `heir-loses-files-of-live-place` showed that wrong: such a spare may hold another script's place now. All heirs of a job get one rule, so a job that also has another spare still shows the removed file.

A line that lacks the heir still starts on the first node, with a warning. The record does not say whether a run on the heir has changed any file, so a refusal would also stop jobs that keep all theirs on a file server.
