# Giving a machine up

## The problem

One DRAIN or preemption could make a script end with status 0 and old, missing or another job's files. Independent testers (models) showed 30 such cases on real Slurm and sshd.
Two lenders and the script's tender each decided when a machine may go, from three kinds of note. None of them looked at the machine's disk. "The ranks have left" stood for "the files have left", which is false when the ranks had exited, or when another step wrote there.

## One record

| Option | Verdict |
|---|---|
| Slurm's queue alone: the oldest member has the files | What there was at first. A preempted successor is older than the one that got the files |
| A file for each role, rewritten at each change | What there was next. Two runs that end together undo each other's change, and a launch reads one file for each node |
| One log for the script, to which all append | Chosen. The rules are in `protocol/borrow/role_rules.cpp`, which has no I/O |

The log does not list which runs have stores. The logs of stores say that already, and agents deliver without a launcher. It only notes when each run began among the departures, so a store counts as away if its machine has left since. That tells two stays on one machine apart.

A launch no longer holds its roles for its whole life. It shares them from its last look at the record until its agents run. A delivery, a carrier and a watch that gives a machine up each have a role alone. A step that waits for its turn holds nothing.

## The proof

| Option | Verdict |
|---|---|
| Run the carrier before every release | In a trial it took 15 to 18 s for each node, and without `ferry sbatch` there is no carrier |
| Show that no other step has run | Slurm lists only the steps that run now. One that ends between two polls leaves no trace |
| Compare times of change with the seal's | The seal is written after the drain's sync, so writes in between are missed |
| Compare them with the start of the copy's last walk | Chosen. The source reports that time, and each root's number of files |

Directories' times do not count, since seals, early copies and the agent's own files change them. So a removal shows only in the number of files. Early copies are known by their list.
The look is one more question of those that a command puts to a node after a job's end. So it works under Slurm, ssh and standing agents, and starts an agent if there is none. It costs one such start and one walk before each release, about a second in the tests. It is left out if an open node of the job shares all its disks with the drained one.

The design compared the disk with the earliest copy of all runs. Then two runs that both write could never be handed back without a carrier. Now any one run whose copy is as new as the disk is proof enough, and the deliveries merge what the copies differ in.

## What a model found

`role_rules_test.cpp` runs the rules in a model of one role with up to three runs, in which writes to the record and orders fail, and machines are taken. It found two wrong orders in the first version, at seeds 227 and 332:

- The place was vacated first, and the record written then. After two failed writes, the record named a machine that the run no longer delivered to. Now the departure is written first and the successor afterwards, so a failure leaves no holder rather than a wrong one.
- A machine that joined was recorded as the next holder. But a run delivers to the machine that has served longest, so that one is recorded.

The model has only the record's rules. The lenders' calls to Slurm, and `Borrower`, are not in it.

## Two drains of one run

No tester's case had a side step that ends between two drains of the model. A test of that found two faults in the first version.
The carrier's launch was refused, since the model's store was still away, so the second node was never given back. The carrier needs only the files that have names, and is now let through.
And the note by which a later store delivers only its changes was kept for one machine. Under Slurm it now follows the role, since the record sees to it that the next machine has those files.

A machine from which two runs have moved is barred for the rest of the script, since the second watch no longer finds its allocation in the queue. That costs a machine of the pool. It was left so, as no test yet covers two stores that return to their own first machine.

## Released hosts

Outside Slurm the first mend refused the script's next run. That ends a script which could go on, so the released host now stands for its successor. It does so only for the same script and hosts, since a pool lends the same host again to whoever asks. At first the directory had to be the same too, and an independent tester (a model) showed that a `cd` between two runs then led to the released host.

## What is left

- A write in the same tick of the clock as the walk's start can be missed. That is 4 ms on most disks, and a second on some.
- A removal is missed if early copies or files that never travel make up for it in the count.
- If Slurm takes a node between its drain and the look, the copy counts unless another run has ended meanwhile. Slurm's own steps are not seen then.
- A step still waits for a run that has brought its files along, even if that run changes none. A monitor that the script ends only after that step therefore hangs it.
