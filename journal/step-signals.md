# Slurm's signals go by one numbered path

## The problem

Under `proctrack/cgroup`, Slurm's default, no rank got `--signal=USR1@90` or the SIGTERM of `scancel`. A model that would have saved its state was killed, and ferry said nothing.
Slurm signals only its tasks there, and those are the agents. The code assumed that "the ranks have it too". That is true under `proctrack/linuxproc`, which every test used.
A tester (a model) found it by reading Slurm's source, and confirmed it with 22.05, 24.11 and 26.05.

Two patches had grown on the same assumption, and both matched signals by the clock. `MissedSignals` passed a signal on if a move's two agents had had one within a minute.
`StepSignalRelay` sent each signal from every agent to every node of a second allocation, which merged those of about one age. Together they had six known ways to lose or repeat a signal.

## Options

| Option | Verdict |
|---|---|
| Each agent signals its own ranks | Ends the plain case in three lines. But Slurm reaches nodes at different times, so a move between them still loses or repeats the signal, and second allocations get none |
| Match by time, as before | No span is right: a paused agent reads its signal after any time |
| Count. Slurm sends each signal to every node, so an agent's third SIGUSR1 is the job's third | Chosen. The job's count is the highest that an agent reports, and a rank gets the difference to its own count |

Counting had been rejected before, since "one signal to a single node, or a new agent" spoils the counts for good. Neither does now.
An agent counts only what `slurmstepd` has sent, as `signalfd` shows, and Slurm has no command that sends a warning to one node. A new agent merely lags, and the highest count is taken.
The sender is known by its pid, as the parent of `SLURM_TASK_PID`, since sites hide root's processes with `hidepid`. The agent's own parent counts too, for a container runtime that forwards signals.

An agent that lags for good, since the kernel merged two signals while it stood still, would hide the next signal once it is the last. So when no agent in touch has the job's count, the root declares that count settled, and agents count on from it.

### SIGTERM

My first plan treated it like the others. That would have ended jobs: Slurm sends SIGTERM to a single node that is handed back, and ferry itself cancels the first allocation once all ranks have left it.
Giving it only to the node's own ranks would have turned today's drain of that node into the job's end. So for SIGTERM the root takes the lowest count, and needs a running rank among the nodes that have had it.
A silent agent delays it until it is out of touch, which takes 3 s.

The new test bed then showed a second bug of this kind. After `scancel`, a second allocation ran on, since `ferry watch` used to cancel it and gets no SIGTERM under `proctrack/cgroup`.
An agent there now quits after the job's SIGTERM as those of the first do (`test_a_signal_drains_a_second_allocation_and_scancel_of_the_first_ends_all`).

### Where Slurm signals the ranks too

| Way to know that it does | Verdict |
|---|---|
| The keeper as a witness | Slurm signals the agent first and reads `/proc` for each further process, so "the keeper has not had it" needs a wait of a guessed length |
| Take the ranks out of Slurm's sight | Under `linuxproc` that also ends their accounting and suspension, and nothing leaves a cgroup |
| The site's settings | Chosen. `scontrol show config` has `ProctrackType` but not `SignalChildrenProcesses`, so the launcher reads `cgroup.conf` too |

There the agent sends a resident rank nothing, and only counts for it. The rank's counts are taken in the freeze. The destination makes up for what it has had itself beyond those, and the source does not forward what Slurm has sent the frozen copy.
So a signal that reaches the source in the freeze and the destination at any time comes once, which had been an open bug.
`SignalChildrenProcesses` came with Slurm 23.02, and the tests have 22.05. Only the reading of that setting is tested; the delivery is that of `linuxproc`.

A launcher's signals that are still queued for a rank now travel as a list. They used to be subtracted from the end of the log, which took the wrong launcher's if two had sent some.

## What cannot be done

**Slurm repeats a signal.** Slurm signals every process. It reaches the source while the rank runs there, and the destination after the rank has arrived. The rank's handler has run once, and the second `kill` goes from Slurm to the process, past ferry.
To prevent it, ferry would have to hold the move until the destination has had the signal, or take one signal away from the rank. But the destination cannot tell a late signal from one that is lost on its way to that node.
If it is lost, the first way holds a drain for ever, and the second swallows the next true warning. A wait with a deadline only moves the case. `control/warning-signal-late-at-destination-under-linuxproc` asserts that the rank gets two, and no more.

**Slurm's signals have no ids.** Agent A has had one signal and then leaves the job, and B later gets its first. In one history that is A's signal, late. In the other B has missed A's, and this is a second. B and the root see the same in both.
ferry takes it as a second, since a lost warning costs more. For the same reason, a node that has missed a signal or has joined after one cannot tell whether an arriving rank will get the next from Slurm. That matters only where Slurm signals every process.

**Two launchers in a cut.** Each side delivers its own launcher's signal at once, and the other's when the cut ends. To give both sides one order, one would have to hold its signal until it had heard from the other, which may be switched off.

**The old pid.** `kill` succeeds for a process that is ending, and the kernel keeps no trace of the signal. The old copy's queue can be read only while it lives, and it must end at some time. So a signal between the last read and the end is confirmed and dropped, as for any process that exits.

A second reader (a model) has checked these four proofs, and found no gap. The order of two launchers' signals rests on the choice not to hold a signal in a cut, and nothing else was tried for it. At the time limit Slurm 22.05 sends SIGTERM twice, and a rank gets it twice, as under `srun`.

## The test beds

They now use `proctrack/cgroup`. The first design gave each `slurmd` a cgroup namespace and a new mount. A bind mount of the test's own freezer directory, named by `CgroupMountpoint`, is enough, since Slurm makes a directory for each node there.
A frozen process outlasts SIGKILL, so a test that ends while its job is suspended thaws it first (`tests/thaw`). A machine without the freezer of cgroup v1 gets `proctrack/pgid`, which signals the same processes. The recorder of promises keeps `linuxproc`.
