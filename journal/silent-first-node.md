# A first node that is silent at the job's end

## The problem

A drained first node that was cut off at the job's end kept its outdated files, and the status was 0. A script's next step could read the old restart file once the node answered again.

## Why the status cannot tell

Take two runs that are equal until the drain has exited 0. In one the node then loses power. In the other all its packets are dropped from the same instant on.
No other machine gets a packet from it in either run, so the launcher, Slurm and all other agents go through the same states, and give the same status.
The first run is what a drain is for, and must give 0. So the second does too.

The node that has lost power is no safer: it boots with the same outdated files, and no agent.

So the only questions are who can read those files, and what ferry can put in their way.

| Reader | What stops it |
|---|---|
| The script, on its own node | That node is never taken for silent: 125. Before, a dead agent behind a firewall that drops packets gave 0 (`test_the_scripts_own_node_never_counts_as_gone`) |
| The script, through the network, at the job's end | It runs beside the launcher, whose dial, probe and ssh have just failed. A node that answers any of them gives 125, or gets its files |
| The next `ferry run`, when the node is back | It is refused until `ferry recover` has run. Before, it read the old file (`test_no_job_begins_on_a_node_that_has_missed_its_files`) |
| Any other program, when the node is back | Only the launcher's notice. This is the limit |

A job that has only made new files leaves nothing outdated, and bars no other, unless the node has had [early copies](early-copies.md) of them. Nor does a `$FERRY_HOME` that hangs. Under Slurm only jobs of the same allocation are refused. A later one may be another experiment that has waited for days in the queue, and cannot reach the node that has the copy.

## Options that lose

None of these was built.

| Option | Why not |
|---|---|
| 125 for every silent node | Every job that has survived a reclaim would fail |
| The living agent puts its outdated files aside when it loses touch | It cannot know which: the group may change any file after the cut. All that have travelled are the user's whole home directory and other jobs' input. A brief cut would take them from those jobs, and a loss of power just after it would leave them hidden |
| The same, for files that the job has written so far | Misses the usual case, a staged restart file that is rewritten at the end |
| The living agent fetches the files when the cut heals | The script can be quicker, so no promise follows. It also adds a wrong answer: a script that stages the same input again for a rerun has it replaced by the old run's output, with nobody to tell |
| `ferry run` recovers by itself before it starts | The same wrong answer, and every time |
