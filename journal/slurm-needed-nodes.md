# Nodes that Slurm needs

`ferry drain` said "may lose power" of the batch script's node, and of any node of a job without `--no-kill`. When such
a node went down, Slurm ended the job.

## Finding out

The batch node is easy: `squeue` names it. For `--no-kill` I expected a field too. Two jobs under Slurm 22.05, with and
without it, were the same in their environment, in `scontrol -dd show job` and in `squeue -o %all`. `sacct` has the submit line only
where accounting is on.

| Option | Verdict |
|---|---|
| Assume `--no-kill` | The old behaviour: it loses jobs |
| Never assume it | No drain under Slurm would succeed without a flag |
| Read it from the script, which `scontrol write batch_script` gives to its owner, and from `SBATCH_NO_KILL` | Chosen. What it does not find counts as absent, and `--assume-no-kill` covers the command line |

One case erred on the wrong side: `--no-kill=off` on the command line, over a script that has the option. So the script now counts only
where `sacct` shows that line ([the bug](bugs/no-kill-off-on-command-line.md)).

## Saying it

Refusing the drain would keep ranks on a slow node for no reason. So the node is emptied, and the command then exits 1, because 0
promises that the power may go. The agent's own drain succeeds: otherwise SIGTERM, the health command and `ferry watch` would
try again for ever. `--stay-on` is for callers that only want the node empty. `--dry-run` and `--no-wait` exit 1 as well, since a script
would otherwise wait for the state `drained` and switch the node off.

The marks are made at launch. A node that was handed back has left the allocation, but is still said to be needed.
