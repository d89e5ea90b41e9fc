# Testing real processes under faults

**Problem.** The simulator runs the protocols, but not the agents that drive them, the commands, the
files or TCP. The first system tests struck at a few moments that their authors had chosen.

## The matrix

`tests/system/faults/moments.py` reads the phases and the hold points from the source: 14 moments.
Each is crossed with 53 pairs of victim and fault, which makes 742 cases. In each, one drain runs on 7
nodes in network namespaces, laid out so that root, source, witness, destination, peer and directory
holder are six different nodes. The endings in `faults/matrix.py` were written from the design before
the first run, and none has been changed since.

Those ranks are too small for pre-copy, and all know each other. So 318 more cases have ranks of 24 MB,
from the first page that goes ahead to the last that is corrected. In 12 more, a rank that has not heard
of the move looks the mover up while the holder is down. The soak has 10 more jobs with such large ranks.

Three choices did the finding:

- A victim that holds no rank stays down until the job has outlived the node timeout by half. A test
  that heals after a few seconds never sees what a node concludes when it is alone.
- A drain that says "done" is taken at its word: the source loses power at once.
- The victim comes back afterwards and must take the rank.

**Two incarnations.** The message record cannot show a second copy that is turned away before its
first message, and sampling `/proc` would miss a short one. So `traffic --ticks` counts into a file from
a thread that needs no message. With a bug planted (a source in doubt resumes without asking), 2 of the
3 cases tried failed, and in one of them only the ticks showed it.

The first matrix reported a rank that had run twice, and it was the instrument: `exit()` writes out the
buffer of a `dprintf` in another thread again. A program of five lines did that in 37 of 100 runs with
no ferry at all. The ticks use `write` now.

## What was found

Six bugs, all in early-bugs.md, none in the vote or the channels. Each was a node or a command that took
its own partial view for the truth.

The worst first looked harmless. Seven cases failed because a cut-off destination had removed the
contact file. That it had ended so early meant that it had passed a binding verdict. The guess was that
it would stop the job on its return, but twelve cases written to show that all passed: a node that loses
the launcher together with the hosts leaves at once, before it can tell anyone. With no launcher it
stays, and two more cases lost the job.

Only reasoned about: having a complete tree turn such a verdict away. That needs a guard in both
directions of every merge. Making the verdict non-binding where it is passed uses rules that exist.

## Runs

All on one machine of 32 cores, with a load between 20 and 3,400 from other work.

| Run | Result | Time |
|---|---|---|
| The first matrix, with no `exile` yet | 641 of 650: 7 lost contact files, 1 stale booking, 1 false tick | 9 min 23 s |
| The matrix after the fixes, before there was a pre-copy | 689 of 689 | 7 min 20 s, 48 at a time on 14 cores shared with the soak |
| Pauses and partitions of 11 s, with a node timeout of 12 s, from the copy on | 162 of 162 | Once, by hand |
| Named scenarios | 37 of 37 | 100 s, 14 at a time |
| The first soak | No verdict: the first four reference runs timed out, and it was stopped | |
| The second soak, 20 jobs of 50 drains | 19 jobs right. In seed 4, `ferry attach` denied a healthy job | 18 min, on 14 cores for most of it |
| Seed 4 after that fix | Right | 7 min |
| The simulator after the change to the tree | 300,000 seeds | |
| Pre-copy's cases, which appeared with no change to the tests | 53 of 53, and 50 more drains of the soak | 109 s |
| Cases in and just after pre-copy, with ranks of 24 MB | 25 of 25 | Once, by hand |

The second soak and seed 4 together: 1,000 drains under 2,362 faults, 1,346 moves committed, 190 aborted and 3
refused, and 399,670,115 messages, each delivered once and in order. 3 drains exited 1 under their
faults, and succeeded when given again. The other 19 seeds were not run again after the last fix.

In the first soak 20 reference runs under mpirun started at once: 100 spinning ranks, of which one job
did 50,000 of about 110,000 steps in 180 s. They take turns now, and have no time limit of their own.

### With pre-copy in them

| Run, on 12 cores | Result | Time |
|---|---|---|
| Matrix and soak at once, which starved both | Stopped after about 75 cases and some 7 drains a job, with 2 failures | |
| The matrix | 1,071 of 1,072 | 15 min |
| The 12 lookups, with a mended reference; the 318 large cases, with the mended pace | All | |
| The soak, with the mended pace | 30 of 30 jobs | 27 min |

That soak had 1,500 drains, 145 of them struck amid pre-copy: 2,076 moves committed, 350 aborted and 14
refused, and 569,316,325 messages. 11 drains exited 1 under their faults, and succeeded when given again.

After the speed work both ran once more, on 32 busy cores. The matrix passed whole at d310497, in 6 minutes.
The soak passed at 6f12ae8, in 15: 1,500 drains, of which 152 were struck amid pre-copy and 9 given again,
2,098 moves committed, 342 aborted and 11 refused, and 625,653,040 messages.

At e17b88a, after the shorter freeze and the new pacing, the matrix passed whole on 8 cores in 21 minutes. The soak
passed in 30: 1,500 drains, 159 of them struck amid pre-copy and 14 given again, 2,075 moves committed, 450 aborted
and 10 refused, and 896,570,410 messages.

The three failures of the runs on 12 cores:

- A drain in the soak did not end in 180 s. Its logs were lost. The [pace of pre-copy](state-copy.md) turned
  out to be able to do that, and was mended.
- In `destination.prepare-source-power_off` the job went on where it should have stopped. These logs were
  lost too. That hold point does not hold the source, which tries another destination after 2.5 s, and each
  command of the test took seconds then. A blow delayed by 5 s fails in the same way. So does
  `destination.prepare-rank-kill`. The test was wrong: its blow came after the drain had ended. It now holds any second attempt
  before its flush until the blow has fallen, and both cases pass with the delay. No ending or limit changed.
- In one lookup case the output differed, and it was mpirun that had torn two lines. The ranks of the
  reference now write to a file themselves.

### A crowded machine

Matrix and soak passed whole at 39de37e and at e259ea4, beside the audit, with a load of 200 to 300. At 996c280 we ran
them both at once, with two audits. The load neared 500, and the soak's records filled the disk.

| Run at 996c280 | Failed | Why |
|---|---|---|
| That matrix | 78 of 1,073 | 67 met a move refused for silence, and in two of those a node then starved past its timeout of 12 s. 9 ran as the disk filled, when a launcher that cannot write exits with 125. In one a command got no answer in 10 s. In one the user's quota of pipe buffers was spent, and the move aborted |
| That soak | All 30 | 2 waited for a move that had been refused for silence. 23 failed as the disk filled, or timed out 180 s later. We killed the last 5 |
| The soak again, beside three audits and `make test` | 3 of 30 | One such refusal. Two were killed or lost their directory in the second in which an audit was cleared away, so presumably by that |
| That `make test` | 6 of 618 | Five such refusals, and a reference run under `mpirun` that timed out |
| The matrix alone | None, when it was stopped past 94% | |

None of these failures was a wrong answer. We first blamed the overload alone. But the refusals that we read all came in the phase
*prepare*, where the rank still runs and haste gains nothing. Presumably the TLS handshakes before the first pulse are
what takes so long, as each of their turns waits for a core. The same refusal had been
[seen at scale](scale.md), and left.

**A failed attempt.** af75295 allowed 8 s until the streams are open. With the destination's agent stopped for 4.5 s, a
move that had been refused then committed. But each dead spare now cost a drain 8 s, and in seed 495 of the simulator the job
had not ended 25 s after the last fault. So it was reverted.

**The knock.** A kernel takes a connection for a process that gets no core, and a machine that is off or cut off takes none. So after
1 s of silence the source opens one to the destination's port. If it is taken, the source waits 8 s, unless the rank has been told to flush;
if not, 2.5 s as before. A healthy move never knocks. The root's word was the other candidate, but the root takes a starved
node for silent just as the source does. The price is that a paused destination holds up a drain for 8 s, with the ranks running.

Seed 34964 then hung as 495 had: a stranger on a dead agent's port takes connections too, and three attempts in a row each waited 8 s.
Waiting long only in a rank's first attempt mended that seed, and seed 278660 hung instead: an order to move and then a drain each had a first attempt.
So the memory is the node's. After a long wait in vain it knocks nowhere for a minute.

On the reverted tree, at a moderate load, `make test` failed one system test of 618, which had passed in the three runs before. A mapping
that two ranks share on a FUSE mount was rightly refused, but the kernel had put " (deleted)" after its name, which the test does not
expect. That looked like a flaw of the test, and was [a bug that lost data](files.md#deleted-but-not-gone).

### Beyond the first million seeds

Seed 3569277 lost a rank just after its commit, and the error had not come 145 s later. Three roots in a row were being drained. The first
waited 60 s for its move, the second 125 s for a vote, and each retired a few seconds short of the 63 s after which it would have stopped the
job. An heir counts anew. Handing the clock on was rejected: an heir starts with no rank in sight, and a wrong stop is worse than a late one. Instead a
root that has missed a rank for half that time does not retire until the rank is back or the job is stopped. Its drain can take half a timeout longer.

### The latest runs

At 279b9046 the matrix passed its 2,500 cases, with loads of 100 to 250, and the simulator a million seeds from 70,000,000. Of the 96 shards of failing calls, the first
six failed after about the limit of 900 s, and the run was stopped before it said why.

At 6e73b6b the matrix passed its 1,073 cases, the soak its 1,500 drains, and the simulator a million seeds. In a new root `make demo` and `make test` passed.
At 5aa6d37 the system tests passed on two cores, in seven parts side by side that add up to an hour; 4 of 640 skip there. So did the unit tests, `make verify`
and the short audit. Lint and the sanitizers were not run that way.

Before, at 8c75a51 and 3f221d2, matrix and soak had passed with loads of up to 400. Six million seeds passed.
In a new root `make test` passed at the first. At the second LAMMPS hung after a round, once the test had made the file `stop`. Each rank looked for
that file by itself. With some ranks made to see it and others not, plain `mpirun` hangs at the same line, so we take that for the cause. The ranks
now agree by a reduction.

## Faults that only looked like others

**An order given twice.** A command repeats its order on a new connection, and the agent took that for a new one.
It now keeps the answers to its last 256 orders, by a random id. A drain's kept answer turns into a failure if the
node has been opened since. Waiting longer for a source was rejected: a command would hang on a dead one for 90 s.

**A wrong MTU.** Handshakes are small, so each link was made, stalled for 5 s and was made again. Padding the
handshake would cost every dial of every job, and the kernel's own probing is a system-wide setting. But each welcome
carries the peer's count of frames, so the agent sees links that carry nothing. After three it caps the segment size
towards that node at 536 bytes and warns. It does not stop the job: a false alarm then costs only speed. Each node finds
this out for itself, in some 20 s. If it is not the MTU, [trials between the agents](bugs/path-carries-nothing.md) stop the job.

With the root behind such a port, the ranks recovered and the output did not. Agents and the launcher have no counts
to compare, but send little, so they use small packets towards any node to which a connection has once broken.
A spare has no links, so a copy finds out for itself: its stream times out after 60 s while its pulse goes on.
At first that minute was not shortened, since a destination with a slow disk also takes nothing for long. Then the audit met three such
minutes in a row, one for each pair of nodes, and its job stood still for longer than it allows. In one, the last bytes had been written
and nobody looked at the socket any more. But TCP can tell the two apart: a slow reader closes its window, and a lost packet is sent again.
So a copy is given up once one packet has been resent five times in vain and 8 s more have passed. That is seven losses in a row,
which a link that is only congested should not reach; a false alarm costs the attempt, and small packets from then on.

## The thousand moves

That test failed once on a busy machine, and its output was lost. 30 more runs, three or four at a time on two
cores beside 12 spinning processes or bursts of 150 to 500, all passed, so it stays unexplained. Growth is unlikely:
where it was noted it was under 1 MB of the 4 allowed, with no thread or descriptor. Three things could have done it. The slowest run
took 847 s of the 900 that any test has; one stall of 2.5 s aborts a move, which that test does not allow; and an order
that was given twice listed no moves. The test is unchanged.

## Not covered

- The matrix takes down one of a rank's three holders, never all.
- The matrix moves one rank. Drains of two ranks, and several faults at once, are the soak's.
- The kernel's out-of-memory killer is imitated by SIGKILL to the half-filled process. A test checks that
  the kernel's own score would pick that one; at first it would have picked any larger rank.
- A seed of the soak fixes the dice but not the timing, so a failure need not come again.
