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

- **A conflict gives 125 only if the group's version is the later one.** Then the script would find an older file in place of a newer. If the node's is later, an
  undisturbed run would have ended with it too. Always 125 would fail a long job for a cache file; never would break the promise of status 0.
- **A missing file is restored only on evidence of a wipe:** the node's agent is a new one, or the root has lost every file while the group still worked in it.
  Always restoring brings back the lock and temporary files of a neighbouring job. Never restoring loses the output from before the drain, since the store is its only copy.
- **A file that is open for writing is rewritten in place.** After a rename, what the job script prints later would go to a file with no name. A read lease asks the kernel for that.
  A loss of power within such a rewrite leaves a mixed file, and `ferry recover` then keeps the job's whole version beside it.
- **Files get their names by hard links.** On the node that has the store, a rename would take them out of it, and after a loss of power they would count as removed by the group.
- **Parted ranks bring a copy each.** The recipient remembers what the earlier copies did, or a sibling's outdated duplicate would restore a removed file or hold a name.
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
