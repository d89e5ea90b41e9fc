# Scale

**Problem.** The simulator said that a drain costs the same in a job of any size. It knows nothing of
descriptors, kernels or the time that a connection takes. [large-jobs.md](large-jobs.md) has the figures; this is
what the runs changed.

## Different kernels

The second drain of the first rehearsal was refused: 11 of 47 machines ran Linux 7.3 and the rest
6.18. We had taken "the same kernel build everywhere" for a mild condition. But a new kernel is one
of the commonest reasons to drain a node.

| Option | |
|---|---|
| Pick spares with the same kernel | Served for the rehearsal, and helps no user |
| Start ranks without a vDSO | Only reasoned about: every reading of the clock would be a system call |
| Patch the C library's pointers | Only reasoned about: they are private, and Go and others keep their own |
| **Overwrite the old functions with jumps to the new vDSO** | Kept. Costs nothing until a rank meets another kernel, and then one jump a call |

The jump is a single instruction, so no thread can be frozen inside it. The page with the jumps is
ordinary memory afterwards, and is only pointed anew at each move. Ranks that read the clock without
pause then went 7.3, 6.18, 7.3, 6.18 and 6.18, 7.3, 6.18 with the right digest. No test on one
machine can do that; the unit test only calls through a gateway.

A thread in a signal handler that had itself interrupted the vDSO would return into the old kernel's
code. So the freeze looks through 32 KB of each stack for a signal frame that leads there, and lets
such a thread run on; after 5 s the move is aborted. Handlers that have returned leave their frames
behind, so a frame counts only while more signals are blocked than it saved. That misses a handler
with `SA_NODEFER`, or one deeper than 32 KB, so a destination with another kernel [searches the whole stack](bugs/handler-above-vdso.md). Between kernels it was not tried; on one machine
`handler_in_vdso.c` checks that no such handler sees a move.

## A cost that did grow with the job

In the campaign on 2,048 ranks each drain of one node lost about a second more than its copy took.
At 128 ranks it had lost nothing more, and ferry's own count of control messages was the same as
ever. A machine far from the drain showed why: it opened 287 connections in the second after the
resume, and had closed about as many during the copy. While four ranks are frozen the whole job
waits, so after 10 s every link in it was idle and was closed.

Idle links now stay for 2 minutes. The cap on links, not the clock, is what protects the descriptor
limit.

## Connections of the root

On a busy machine a launch of 512 nodes took 13 s. A root that misses ranks for 3 s asks every node
in turn, and so does the launcher. Each connection then stayed for 20 s: 751 descriptors and 36 MB
in one agent, 532 in the launcher. A mesh with over 48 peers now closes those that have been idle
for 2 s. Asking less often was the other way, but the search is what heals a split tree in time.

That bounds the lasting count and not the peak. A launcher whose root does not answer searches
twenty times as fast for 3 s, and on the busy machine still reached 478 for a moment; in a made-up job
of 2,000 nodes it called on 1,340 in one second.

| Option | |
|---|---|
| Close a probe's connection at once | A silent node holds it for the whole dial anyway |
| Share the search among the tree | The launcher and a lone orphan have nobody to share with |
| **At most 32 new nodes a heartbeat** | Kept. They are spread over the job by a stride, so that a dead rack cannot hide the living |

The price: beyond 1,900 nodes one searcher no longer gets round in the default node timeout. Either
side of a split searches, so that matters only if very few nodes of such a job are left.

The other direction grew too, though only by reasoning: after a stall of the network every orphan calls
on the root. An agent now hangs up on callers beyond 128. It keeps the oldest, since its children are
among them; the least recently used would have been those very children.

## The idle root

The root took 0.5 to 0.6% of a core, just over the bound, and we blamed its table. But it took as much
with 14 nodes as with 512. It was passing on the timed rank's output, 20 writes a second, so the
measurement had made most of the cost. That rank now writes twice a second.

A profile of a root that was really idle, with 481 nodes, showed 0.17 to 0.30%: half in the kernel, for
waking, and under a twentieth in the table. With 10 children in place of 16, and without reading the
statistics of control groups that have no limit, it is 0.14 to 0.22%.

## Measuring

- We first capped the message rate, so that ranks would leave the network some CPU. With steps of
  0.5 s, a freeze of 0.3 s then cost exactly nothing. The cap is now off by default.
- Lost time is noisy on virtual machines: an undisturbed job stalls for 0.5 to 1 s now and then, and
  that puts single drains anywhere from -0.2 to 1.1 s. So the tables also give the time that ranks
  were frozen beyond the copy. But only the lost time showed the redialling.
- We guessed that huge pages would speed up the copy into a fresh virtual machine, whose receiving
  side spent 69% of its time in the kernel. They did not: 20 and 33 s, against 21 to 34 s.
- One drain on the shared machine lost 16 s. The script that watched it stood still for the same 16 s,
  and 16 more drains of such a job lost 0.24 s at most, so we put it down to the machine.

## The machines

A request for 542 machines was turned down for lack of capacity, and 206 were granted. So 1,000 were
not asked for, and the small machines ran 3 or 6 agents each.

The first job of 15,968 ranks never took a step. Two machines had lost their links to some others;
one of them had 64 connections waiting for one peer. Every agent was in the tree, so `ferry status`
said "running", and the ranks dialled on without a word. That is safe, but a warning that names the
two nodes would have saved the search. [It exists now](tree.md#a-cut-that-the-tree-goes-round).

## The second time

542 machines were turned down again, and 206 granted. Waiting for the refusal and the new start took half
of the hour that we had, so the job of 16,000 ranks was not repeated.

- **The rehearsal misled us about time.** There a drain of 6 GB took 36 to 62 s. On the large cluster
  the first two took 110 and 79 s, nearly all of it pre-copy at 60 to 100 MB/s, where frozen copies ran at
  125 to 340. The pacing probably sits at its floor, since round trips here always vary. It bought a loss
  of 1 to 4 s in place of 30, at the price of the 30 s for a command.
- **Ranks of one drain do not give up pre-copy together.** Each judges `--timeout` alone, and waits only
  5 s for the others. In 10 of 18 drains some froze after 7 s while the rest still yielded to a job that
  stood still. That lost no more than a plain copy, but a decision for the whole node would be better.
  [It is built now](state-copy.md#a-timeout).
- **Every pair of 2,048 ranks.** From 512 ranks, at 3.6 ms of CPU for each end of a connection, we expected
  90 s. It shared the cores with the campaign's undisturbed run, and was stopped after 390 s so that this
  could finish. One machine had by then opened or accepted 36,000 connections in all its runs, where this
  one needs 24,400. All 453 warnings of a cut named the same two machines, and 364 were taken back. We
  did not find out whether those two were starved, had bad tunnels, or show a fault of ours.
- **The same on one machine.** 1,024 ranks took 13 s, so we expected under a minute for 2,048. Instead the number
  of sockets levelled off at 3.4 million, agents went unheard for the node timeout, and the job was stopped. The
  error was clear, but the job was healthy. An agent's one thread has both the calls and the heartbeats; whether
  the calls crowded those out, or the shared kernel did, was not found out.

## Every pair

2,048 ranks need 2.1 million connections. Runs are on 12 cores with 1,024 descriptors, in a network
namespace of their own for the sake of its counters.

We had suspected the agent's one thread, and links that were closed before their use. But the rate of
connections fell from 25,000 a second to 4,000 as links piled up, and the kernel sent 350,000 keepalive
probes a second: one for each end of each idle link every 2 s. Interrupts took 38% of the CPU. The 3.4
million sockets of the earlier run were most likely just its links, under a limit of 20,000 descriptors.
That limit was not tried again.

| For a peer that vanishes without a word | |
|---|---|
| Probe more slowly | Still grows with the links, and a dead link is noticed late |
| Keep fewer links | A program that repeats its all-to-all would dial anew each time |
| **The channel writes to a link that is silent for 2 s while it waits for something** | Kept. A link that rests may be dead at no cost. It may take 2.5 s longer to notice one that does not |

The simulator had told both ends of a dead link for free. Now an end finds out only by writing, and without
the probe a seed hangs. Seed 68485 hung with it, through a fault of the new model: a writer with a full
buffer stayed quiet, where TCP keeps trying. A million seeds pass.

Four more things grew with the load:

- A poll visited every link: 12% of the CPU. It now visits rings, and sockets that have something.
- A call that was slow for 10 ms, or 500 once connected, was looked up at three holders over TLS. Patience now
  grows with the calls under way, to 0.6 s and 18 s at 128. A budget of lookups was the other way, but one that is
  small enough for 512 busy agents would keep 128 stuck calls waiting for over a minute.
- Questions to the root share their way with the heartbeats. A node now has 8 open at most.
- Calls for a slow rank waited in its agent without a useful bound. Beyond 16 they are told to try again.

The rate now holds, at 19,000 a second on free cores, and 10% more connections are made than there are pairs. Three runs got through
in 122, 191 and 229 s, and their undisturbed twins finished too; other jobs shared the cores in the last two. **In
the second the drain that followed was refused**, for 2.5 s of silence from the spare's agent. That is safe, and was left: an
agent there has the share of one process in 2,560. In one earlier run `ferry status` got no answer from the root in time, and
its guess called every node lost. 1,024 ranks that all call rank 0 first, then rank 1 and so on, took 47 s.

## Sharers

MPICH's segment has had a name, so a move searched every process for another user of it: 3 s in the
prepare and again in the freeze with 2,048 ranks, and 0.1 s on a quiet machine. Searching only the job's own
processes would let a stranger's shared memory become two copies in silence. The rank knows that this segment is its
own, so it puts a memfd in its place whose name says so. That drain went from 6.7 s to 0.17 s.

A program with nameless or travelling files of its own still pays for the search.

## The launch

With Open MPI a rank costs 51 ms of CPU from start to end in a job of 512 and 78 ms in one of 4,096, keeper and
agent included. The profile shows no work that grows with the job; what grows is the time for which ranks
wait, and waiting cost 0.21% of a core for each. The service thread now dozes while the program sleeps in MPI,
and a slow round of polls after a sleep no longer starts the wait anew: 0.09%. That saved 5% of the CPU
of a launch of 2,048 and none of its 9.5 s. The job of 15,968 ranks was not repeated.

Beyond that, launches collapsed. Starved agents lost their parents, and each orphan began 32 handshakes a
second. 2,048 ranks of MPICH were stopped for lost nodes twice of twice, and 2,994 of Open MPI on 998 nodes had taken
no step after 8 minutes. An agent whose ticks come late now calls on one node a tick, and with all of the above both start.

MPICH still takes 130 s. Each rank fetches every other's address, and MPICH yields the core in every
poll. On a crowded core that looks like work between polls, so its ranks do not sleep. No setting turns it off.

## 512 machines

The third request was granted. We had reckoned on 7 minutes for the start, and it took 20, which was 255 of
our 468 core-hours. So, before it began, the campaign was cut from 18 single drains to 10. The jobs of three sizes, the
all-to-all and the 16,000 ranks were dropped, though all had been rehearsed on 18 machines.

- Drains took 47 s in the median where the three machines of the pacing trials had taken 24. Those had been used before,
  and these were fresh, but we timed no raw copy here and so do not know the cause.
- The undisturbed run needed about a second more than we had. On 12 cores of one machine it would have taken over an hour.
  But the generator's digest follows from each message's header, so a loop of 25 lines computes it in a minute of CPU time.
  That loop could have saved every large run its undisturbed twin, which was a quarter of this one's running time.
