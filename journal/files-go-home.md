# Local files go home

## The problem

A job script on the first node stages a restart file in, runs the model, and copies the new restart file home. After a drain of that node the ranks
wrote to another node's disk, the script copied the old file, and every status was 0 (`process/stage-out-after-drain`). Setting the old file aside at the
source only turns the wrong file into a missing one. The script is right under `mpirun`, so the files must come back.

## Where the result goes

| Option | The script finds | Why not |
|---|---|---|
| Real names where the group ended; old copies set aside at the source | Nothing, or the old file if another process works there | The script would have to learn where ranks went |
| Write through to the first node while the job runs | The new file | A drained node must have no duty |
| **Apply the changes at the first node when the job ends** | The new file | Chosen. The first option remains for a node that is gone |

## How a change is recognised

A walk cannot tell who wrote a file. So each name is compared in three versions: as it left, as the group has it, and as the node has it.

The first idea was to compare the node's file by inode and time of change. It was dropped before it was built, for three reasons. Input that a prolog
stages again on a rebooted node has new numbers and would be a conflict. A step on one hard link alters the other's time of change. And a return that is
repeated after a loss of power would take its own earlier steps for a stranger's. Comparing digests of the contents has none of these faults, and makes the
plan repeatable, so the return needs no journal of its own. The node reads only those files that the group has changed, unless its agent is a new one.

`Home.AReturnThatIsCutShortIsFinishedAndLosesNothing` cuts 300 random plans at a random step, half of them with changes on both sides.

## Decisions in the corners

- **Every conflict in which the job's version lacks its name gives 125.** At first only a later version of the group's did. But a mere query checkpoints a stale SQLite database
  at home, which makes it the later one: 1 row of 51, with status 0. The cost is a 125 for a cache file that both sides have written. An older duplicate of a parted sibling's does not count.
- **A missing file that was written during the job is never dropped.** At first it was restored only if the agent was a new one, or the root had lost every file. A cleaner that left one
  file in /tmp then cost the output from before the drain, and a /tmp whose only file was another job's lock got that lock back. No walk can tell the job's file from a bystander's.
  Always restoring revives locks, and never restoring loses output. So the name comes back only in a directory that the group's later work makes again, and the rest goes to `removed.ferry-ID`.
  The cost is that directory, for a neighbour's temporary files. A removal counts as the job's own if its directory last changed before the last rank left the real paths.
  A file whose time the group has changed is output, even with equal contents; the first plan took a rerun's equal result for an unchanged file.
- **A rename goes home as a rename.** As a removal and a new file, it took the script's open log and its working directory away. Inode numbers do not outlast a move, so a file is matched by its contents
  and time, and a directory by such a file. Only the inode that left is renamed, which also shows a repeated plan that the step is done. A file that is open for writing is never removed.
- **On a foreign node, another job's stale copy is set aside.** Two jobs of one node carry each other's files, and the first to end names its copies. The second took them for that node's own output, as they
  were newer than its start. They are known by being the version that left, or by contents that are older than both their inode and the job's version.
- **The store stays for a silent first node.** Fifteen seconds of silence made a node gone for good, with outdated files and nothing to mend them from. The real names are hard links, so the store takes no more room,
  but it holds that room until `ferry recover` has run. A mark in it keeps a second `recover` from bringing back what the user has since removed.
- **A second try uses small packets,** as the mesh does after a broken connection, and so does every line for questions and answers. A path that drops large ones barred every return.
- **A file that is open for writing is rewritten in place.** After a rename, what the job script prints later would go to a file with no name. A read lease asks the kernel for that.
  A loss of power within such a rewrite leaves a mixed file, and `ferry recover` then keeps the job's whole version beside it.
- **Files get their names by hard links.** On the node that has the store, a rename would take them out of it, and after a loss of power they would count as removed by the group.
- **Parted ranks bring a copy each.** The recipient remembers what the earlier copies did, or a sibling's outdated duplicate would restore a removed file or hold a name.
  That missed a file which was made after the group had left, and removed after it was parted: it was in no list of the remover's. A store now lists the versions that it has had at each move.
  A duplicate is dropped only if a sibling had that very version and has it under no name now. Dropping every older version, or by name alone, could lose a file that one rank has renamed back.
- **Gone or up.** A node is up if its kernel refuses or accepts a connection, or ssh runs a command there. A loopback address proves nothing, and a node that Slurm has taken away is beyond the script's reach.

## Who drives it

| Option | Why not |
|---|---|
| The launcher alone, after the job | A job that ends with no launcher would leave its files away for a day |
| The agents alone | Only the launcher's host can run ssh or srun as the launch did |
| Helper processes of their own, by ssh | Standing agents have no ssh, and a container's disk may end with its agent |
| **The holder tries by itself before it leaves the tree; the launcher asks only holders that have a store left or something to tell** | Chosen. `ferry recover` runs the launcher's code |

The root dismisses nobody before all have left, so a first node's agent is still there for the holder. A job without stores sends no message more.
A holder sends one store at a time, and a node takes one at a time. With several at once, two holders and two first nodes could wait for each other in a ring.

## What went wrong

- The return's connections first went through the job's table of commands, like any other. One run in 26 ended with 125: the launcher had connected just before the agent
  dropped the job, and the connection went with it. They now have a role of their own in the handshake.
- The staging directory was removed after the last sync. On ext4, all five tests with a loss of power found it back.
- The plan took a directory that had stayed a directory for an unchanged file, and tried to rename a file over it. Seed 35 of the random plans showed it.
- Directories came back with the time of the return. The generated jobs compare the times that a program has set, and showed it in three of the first twelve seeds.
- The copy of an aborted move came back after a loss of power, and stayed for good. An agent that rejoins a job now clears such copies.

## What the end costs

With a first node that is silent, the holder's dial, the launcher's dial and its probe take 5 s each: 16 s for that whole test. One that stands still within
the return costs 30 s. Large stores were not timed.

## Three faults of the late fixes

A second reading found them, and each has a test in `test_files_beside_others.py` that failed first.

- A rename went home as a rename even if the first node's file had been overwritten meanwhile, which lost the job's version. Now only an unchanged file, or one that is being written, is renamed.
- A file that had just come home has contents older than its inode, as another job's stale copy does. So a gone node's group took its name. The agent now remembers what has come home to it.
- A passed-on file was replaced while a rank had it open, if the original was touched again. One with a writer now counts as the group's.

Not changed: for a silent first node, the real names are hard links into the kept store. So a later write into one reaches the first node by `ferry recover`. Copies would double the disk space in the usual case, a reclaimed node. That lost results, and [was changed later](bugs/later-job-overwrites-silent-nodes-result.md).

## A file that is made anew on a wiped first node

In the audit's scenario `janitors` a second job writes logs into `/tmp`. They travel with the first job, the node reboots, and the second job writes them anew. The first job then exited with 125 in 3 of 6 runs.
The plan saw a file that was written during the job, that the group had not changed since it left, and in whose place the node had a younger one.
A restart file that the job wrote before the drain, and that a prolog has staged again, looks just the same, and there the script must not go on with status 0.

| Option | Why not |
|---|---|
| Leave the node's file alone, as on a node whose agent has stayed | It drops the only copy of that restart file |
| Keep both, and never give 125 for a file that the group has only carried | The script would copy the staged restart file home, with status 0 |
| Give the group's version the name | It harms the other job |
| List all names at the launch, and give 125 only for those | Exact only if the walk ends before the ranks start, so each launch would wait for it |
| Ask whether the file is younger than the node's new agent | Standing agents start before a prolog, and other jobs run before a node rejoins |
| **Keep both, and give 125 unless no input can have been staged there** | Chosen |

Input is staged before the launch, so its directory is older than the job, unless the job has replaced the whole directory. Models do that with their restart directories, so the job's own directories always give 125.
The store's record now names them, since a new agent may not know the job. Two errors remain, and in both ferry keeps and names both versions. Another job's file in an old or a shared working directory still gives 125,
as on a disk without times of birth. And a directory that the job has replaced outside its own gives 0.

The rule that spares a neighbour's file was built in 352bf155, and removed on review ("home: keep status 125 whenever another version has the name").
It guessed the writer from times and directories, and input that a prolog had staged again could then end with status 0. A needless 125 is the lesser harm.
