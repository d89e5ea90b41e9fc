# Output and input

**Problem.** No line may be lost, repeated, reordered or broken, while ranks move, relays die and
launchers come and go, and no queue may grow without bound.

## Who keeps a byte

Only reasoned about, and rejected:

| Option | Why not |
|---|---|
| Each agent connects to the launcher | 1,000 connections at one process |
| Relays acknowledge hop by hop | A relay that dies takes output with it, and a drain would have to empty it |
| Files on a shared file system | There may be none |

So the rank's agent keeps each byte until the launcher has *written* it. A message collects its route
on the way up and the receipt retraces it, so a relay keeps nothing and may drop what it has no room
for. What is unacknowledged is part of the rank's luggage.

One window stays open: a launcher that is killed between a write and its receipt leaves those lines to
be printed again. The other order would lose them. At first the window lasted for as long as a slow
reader held up a write of 64 KiB, half done. Now each write is at most PIPE_BUF of whole lines, which a
pipe takes entirely or not at all, and the receipts leave before the launcher waits.

## Whole lines against prompts

An unfinished line may be a prompt, or half of a line. The agent decides, not the launcher, because only
it knows that the rank is frozen or held up by a slow reader and so cannot finish the line. It waits
1 s for rank 0 and 5 s for the others. A line longer than a chunk makes other streams wait at the
launcher. Letting every unfinished line do that was dropped on paper: 1,000 ranks that end without a
newline would have waited in turn.

## Input

Rank 0's agent asks for input, so the launcher never needs to find the rank. What lies unread in the
pipe is copied with tee(2) at the freeze. Reading it out was the first idea, but after an aborted move
it could not be put back if the pipe had already been closed.

At first a new launcher simply went on with its own standard input. After `ferry run <file` was killed,
`ferry attach` gave rank 0 a false end, or the file again from its start, and the job exited 0.

| Option | Verdict |
|---|---|
| Peek with tee(2), and consume after the agent's receipt | The next launcher cannot tell a chunk that was left in the pipe from an equal one behind it. Nor does it work on a terminal |
| Stop the job whenever input may be missing | Most jobs have an open standard input and never read it |
| Ask the agent's leave for each read, once there is something to read | Chosen. The agent then knows whether there may be a hole, and an idle or full pipe is never in doubt. A file needs leave once, since it can be read again |

## Speed

One run each, on one machine with a load of 80, lines of 41 bytes into `wc -c`:

| | MB/s |
|---|---|
| One rank, 1 GB | 190 |
| 160 ranks on 40 nodes, 1 GB in all | 180 |
| Standard input, 500 MB | 130 |
| Open MPI's mpirun, one rank, 100 MB, its start included | 43 |

That was fast enough, so nothing was tuned. Asking leave for each read later took input from a pipe
from 120 to 77 MB/s (two runs each, at a load of 47). The smaller writes made no difference to output.
