# A roll of all nodes

## The problem

The manual had a shell loop of drain, patch and undrain. It lost its place when it was interrupted. It also had two ways to lose the job: `ferry undrain` succeeds on a node that has not gone down yet,
and `ferry watch` opens a node after the first of two reboots.

## Where the progress is kept

| Option | Verdict |
|---|---|
| A file in `$FERRY_HOME` | The admin's host may reboot, or be one of the nodes, and the directory need not be shared |
| The root runs the roll | The command needs the admin's ssh agent, sudo and cloud credentials. The root is also rebooted in every roll |
| Events in the history | Only 2,000 are kept, and a roll of 1,000 nodes makes more |
| A ledger on every node | Chosen. [Replacements](replacing-machines.md) needed one too |

A write goes to any agent, and may be lost. It counts once two answered roll calls have shown it: the first shows that the root has it, and the second has taken it to every node.
Each run of `ferry roll` first has a higher term confirmed in that way. A command starts only if its step was confirmed while its term was the latest, so the next run always finds it.
A compare-and-swap at the root was the first idea. It fails because the tree has no election, and two roots can exist for a moment.

## Exactly once

A step is written before its command starts, so no node is skipped in silence. The hard case is a command whose end nobody has seen. Running it again may patch twice, and going on may skip.

The command therefore runs under a process of its own, in its own session, which reports the status itself. A kill of `ferry roll`, or Ctrl-C, then leaves no doubt. If that process is lost too, the roll stops and
asks for `--done` or `--again`. Taking a reboot of the node as proof of success was considered and dropped: the process may only be cut off from the job, and its command may reboot the node again.
The one exception is a command that ran on the node itself, which the reboot has certainly ended.

A finished roll stays finished, so repeating the command is always safe. Starting over would have been friendlier to a weekly script, but then a roll that is killed just before its exit patches
every node twice. The script needs `--name`, and the command says so when it finds nothing to do.

## When a node has returned

| The command | What shows the return |
|---|---|
| Waits for the reboot | A new boot id |
| `ssh NODE reboot`, which exits with 0 or 255 while the node is still up | The same, a little later. So 255 is a failure only if no reboot follows |
| `shutdown -r +5`, `scontrol reboot` | systemd's file for a scheduled shutdown, and Slurm's state, keep the node drained |
| Reboots nothing, or only if the kernel is new | Nothing can. It looks like a reboot that has not begun |

For the last row, always requiring a reboot is safe, but stops a plain upgrade after half an hour of waiting. Never requiring one loses the job to the commonest command of all.
So a node that stays up for 30 s counts as back, and `--reboot` removes that guess. The 30 s were not measured on real servers.

While a step is unfinished, the root's offer tells a new agent to join drained. So it does not matter who starts an agent, or how early.

## The simulator

`simulate rolls` runs both machines on real members of the tree. Commands fail, reboot late or twice, or replace their node, while rolls are killed or started twice, the admin's host reboots, roots lose power and nodes are cut off.
`plant_bugs.py` has eight bugs for it.

It found one fault of the design, after 2,152 clean seeds. A node that crashed just after it was opened, before the root knew, got a new agent that joined drained, and stayed so after a complete roll.
Such an agent now opens by itself when it learns that its step is over, unless somebody else has drained it since.

The simulator's drains and undrains end with their roll. A real one can outlast a run that was taken over by some seconds. That could leave a finished node drained, until [holds](holds.md) had terms.

## With real jobs

`tests/applications/test_rolling_patch.py` rolls LAMMPS on eight nodes and a spare, from Debian's libc6 2.36-9+deb12u14 to u15. It took 148 s under ssh and 155 s under Slurm, side by side on eight busy cores.
Writing it showed a gap: under Slurm, `ferry attach` started no watch, since the reboot of the launcher's host was thought to end the allocation. A loss of power does not, and no node would have been requested again.
It now starts one with `--stand-by`, which gives way to the launcher's own.

128 stand-in nodes, 32 at once and each with its agent killed, took 52 s. A view counts only if its roll call is answered within the 300 ms for which the root holds a question.
A job whose roll calls are always slower stopped its roll after 20 minutes, until [a later fix](bugs/roll-in-slow-job.md). No larger job was tried.
