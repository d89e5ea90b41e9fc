# Defaults from files, and a stand-in for srun

## The problem

A site could not switch ferry on for everybody. `--hand-back`, `--rejoin` and the health options had no variable, `FERRY_SPARES=1` made `mpirun -np $SLURM_NTASKS` fail, and `srun` had no stand-in.
An independent tester (a model) found this under real Slurm, as a cluster's administrator.

## Reading the files

| Option | Result |
|---|---|
| CLI11's reader (2.1.2) | Rejected after reading its source. It cuts a value at `#` even within quotes, splits a value at blanks and commas, skips lines of under three letters, and knows no line numbers. A health command would be misread in silence |
| Put the file's words in front of the command line | Lists would add up where the line should override, and Open MPI 5's rules take the first of two `-n` |
| **Three regular expressions for a line; CLI11 converts and checks the values** | Chosen |

`timeout` above the sections could mean the job's time limit or a drain's. A name that a launch has is therefore only the launch's.

The first idea was to treat a default like a given option. But `hand-back` would then have failed every job on a login node, so a default that does not fit a launch is dropped.

## Which steps ferry runs

| Option | Result |
|---|---|
| Only programs that link an MPI | Wrappers, `env`, Python and containers hide that. Not built |
| A list of programs that are no MPI jobs, such as `cp` | Never complete. And after a hand-back it is the copy-out that needs ferry's numbering of tasks. Not built |
| **Every step that ferry can run as Slurm would** | Chosen. The rest goes to Slurm, with a line on standard error unless it plainly is no MPI job |

ferry's agents run in a step with `--overlap`, so Slurm does not make two stand-ins wait for each other. They take locks on the bytes of one file instead, a byte for each node.
Steps that share a node by CPUs would need Slurm's whole packing, so they go to Slurm. The two kinds do not see each other, which can crowd a node and changes no result.

No timing was measured.

## What a second reader found

A second reader (a model) ran 27 ordinary lines under Slurm 22.05, with and without the module, and then a script with staging, two runs and a copy-out across a drain.

| Line | Under the module | Now |
|---|---|---|
| `srun -N3 -n3 sh -c 'cat >file'` from a pipe | Two files were empty, with status 0 | ferry gives the input to all tasks, as described below |
| `srun -n1 -w NODE` for a node that a borrowed one had relieved | Slurm refused it | ferry runs it on the borrowed node |
| `srun -N $SLURM_NNODES -o out.%t` likewise | It waited for ever | It fails at once. To run it on fewer nodes would leave one node's files out of a copy |
| `srun -N3 --ntasks-per-node=1` in an allocation of six tasks | Three tasks and a note, where Slurm 22.05 starts six | The same |
| A step of one task beside one of ferry's | Both ran on the first node, beside an idle one | The same |

## Input for all tasks

Steps with input first went to Slurm, which cannot reach a borrowed node. There only task 0 got it. Now each rank has the inlet that rank 0 had, which moves with it, and asks for its own chunks. A file is read at each rank's position.

| For a pipe | Verdict |
|---|---|
| Read it whole before the launch | Not built. A step that is fed as it runs would never start |
| A bounded window in memory | Not built. A task that never reads would hold up those that do, and the launcher does not know which have ended |
| **A file without a name, with holes punched behind the slowest rank** | Chosen. It grows to the input's size only if some task does not read |
