# Forgetting stores

## The problem

A move between own disks added seven lines to the nodes' logs, and more to the launcher's, and [none was ever dropped](bugs/records-grow-with-each-move.md).
The lines that say "removed" cannot simply go. Entries merge in any order, so another writer's old line would bring the store back as one that is owed.

## The options

| Option | Verdict |
|---|---|
| Read only a log's tail | The time is level, but not the size, nor the tables in memory |
| Keep the 8 bytes of each removed copy's number | Safe and 200 times smaller, but not level, and a new format |
| Drop every removed store | Wrong. A copy may be the only line with a rank's latest epoch, which shows an older store to be obsolete |
| **Drop a copy whose stores are removed and whose ranks all have a later copy** | Chosen, with the exceptions below |

A stale line about such a copy does no harm, since the later copy that stays makes it obsolete again.

## What stays

- A copy that another log, read by itself, shows as open. A source that has died in a commit leaves such a line without ranks, which no later epoch can close. Each log is read by itself so that two writers cannot both rely on the other's line.
- An aborted copy whose stores the writer does not know. Its line may be all that shows those stores to be obsolete. So a source's log still grows by two lines for each move that is aborted.
- One copy for each first node, since several commands ask whether a node's files have ever been away.
- In memory, whatever has been reported since the last time. A node's report repeats its last changes for good. A first design kept the latest few copies, and the launcher would have forgotten and logged those others again without end.

## What it rests on

The simulator of stores lets any party forget after any step of a running job, with no regard for age, and checks that no synced version is off the record and that no obsolete store is applied.
At first it also let them forget after the job's end, and seed 1,602 left a record that never closed: a holder had forgotten a removal before the command heard of it. So a writer forgets only when it learns of a commit.

A log is replaced by a synced draft, under no lock. A line that another command appends to the launcher's log in that moment is lost. That takes two commands at work on a job that is still moving ranks, and the nodes' logs have the same news.
If the hosts do not share `$FERRY_HOME`, a writer cannot see the other logs. A store that was forgotten may then count as open until its holder has answered.
