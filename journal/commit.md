# The commit of a move

**Problem.** A rank must run at the destination or at the source, never both, and never neither while
the source lives. With two parties the last message can always be the one that is lost.

## The vote

Only reasoned about, and rejected:

| Option | Why not |
|---|---|
| The source decides, and says so | If the word is lost the rank is nowhere until the two can talk again |
| The witness alone decides | A dead witness would block a move between two healthy nodes |
| Paxos among the three | One value and two fixed proposers need no rounds. And a majority for "commit" is not enough: the destination has to be alive to use it |

So the destination needs the source's consent and one grant, from source or witness. The source needs
the destination's concession, or its own refusal and the witness's. docs/internals/architecture.md has the rules.

## What checking the first draft changed

The draft was checked by hand before it was built. These came out of that, and each has a unit test.

1. **A witness that forgets could vote twice.** No table may grow with the number of moves, so the
   witness drops a closed vote. Then: it grants the abort, the source resumes and closes, a delayed copy
   of the invitation opens the vote again, and a paused destination wakes and is granted the commit. Two
   incarnations. The draft's incarnation numbers cover restarts only. Remembering closed votes for some
   time would rest safety on a clock. Instead every acceptance issues a new *seat*, and the consent
   names the one seat that counts. The same hole let a destination that had run the rank and forgotten
   the move concede it after a delayed `Prepare`; the same cure closes it.
2. **A grant is not a commit.** A destination that holds a grant it has not yet seen may still concede.
   So the source kills its copy only on the destination's word, never on the witness's grant.
3. **That word needs other roads.** With source and destination cut apart the rank runs, but the
   source's copy keeps its file locks and the drain cannot end. The destination therefore testifies to
   the witness when it has to repeat itself, and the source also asks the root for the rank's epoch.
4. **Doubt must end.** The source still reports a frozen rank as its own, so the tree sees nothing wrong
   when the destination dies just after a grant. The source stops the job after the node timeout, but
   only on an answer from the root: a source that is merely cut off would otherwise stop a healthy job
   when it came back.
5. **With no witness the source may abort until its own grant**, as nobody else can grant.

## The window that remains

A destination runs the rank on its first grant, and waits for nothing else but file locks. Suppose it then
falls silent. Two histories look alike to every other node: it died just before the grant arrived, or it
ran the rank, which appended to a file, and its `Committed` was lost. To resume is right in the first and
repeats the append in the second. Knowing that it is dead does not help, and peers that have heard nothing
from the new epoch prove nothing about files. So the job stops with 125.

| The destination dies | The source |
|---|---|
| Before any voter has granted | Resumes, once the witness has granted the abort |
| The same, after the consent, and the witness dies too | Cannot learn that, and the job stops |
| After a grant was issued, about one round trip before the source would hear | Cannot know, and the job stops |
| After the source has heard | Has killed its copy: an ordinary loss of a node |

Ways to narrow it, only reasoned about:

| Option | Why not |
|---|---|
| The destination waits for an answer to `Committed` before it runs | That answer is then the grant, with the same doubt, and each freeze is a round trip longer |
| It writes "I run it" to disk first, and testifies after a restart | An `fsync` in each freeze, for a death within half a round trip that is followed by a restart within the node timeout |
| The source resumes, and the files are rolled back | Rolling back is another system, and a socket or a device cannot be |

The window adds no risk of its own. The job depends on the destination from the grant on, and would from a
round trip later in any case.

One part was avoidable. If only the new *process* was killed after the copy, its agent lived, took the grant,
said `Committed`, and then found nothing to run, while the source killed the only copy. That lasted as long as
the vote, which a lost message draws out to seconds. The agent now looks at the process as it takes the grant,
and concedes. The model and the simulator needed no change: there a destination may concede at any time before it commits.

That left the time from this look until the process was let go. So a destination now says `Committed` only afterwards, and concedes if the
process is dead just before it is let go. It cannot wait that long in three cases, in which the job stops with 125 if the process
dies in between: the rank needs the source's locks, a companion may already run, or the release has taken over half a second.

## Groups

Ranks that share files on a node's disk must not run on two nodes. One vote for all of them would need one witness and one set of messages
for moves that begin, fail and are retried separately. It is not needed: the destination may refuse any grant, so it can decide for the
group by itself. Each consent names the companions, and `decide()` commits them all once all can commit, or aborts them all.

The source takes a rank back only if that rank can never commit. Then none of its companions can, so they resume too, even one that was granted.
`spec/group.pml` checks both halves. The price is that one member's failure in the vote costs the attempt of all.

## Telling slow from silent

The source must give up on a silent destination in 2.5 s, yet a copy may take minutes. Before the rank is
stopped that was [too hasty for a crowded machine](fault-testing.md#a-crowded-machine).

- Heartbeats as control messages: at two a second each way, a 5 s copy alone would take 20 of the 32
  messages that a move may cost beyond its channels.
- Progress of the copy: says nothing during a long prepare, and at a low `--bandwidth` the kernel's
  buffers go on taking bytes for a paused node for many seconds.
- Chosen: one byte echoed five times a second on a stream beside the state's. It also carries the
  phase, which the destination needs to name it if the source dies. It is counted as part of the state
  stream and not in `control_messages`. Unthrottled progress counts as a pulse too, lest a full link
  starve it.

An undisturbed move takes 15 messages among the three parties, however long it lasts.
