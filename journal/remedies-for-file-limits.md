# Remedies that were tried for the limits of local files

## The problem

Nine of [the faults with files](lost-files.md) had a part with no end, and for six limits a second reader (a model) had named a remedy that nobody had tried. A limit counts only after a real attempt.
So each remedy was built, with a case for its gain and one for its cost. A remedy stays if it is small, and fails no job that works without it.

## Kept

| Row | Remedy | Before | After | Case |
|---|---|---|---|---|
| F88 | [Share equal blocks as the files arrive](bugs/clones-do-not-fit-at-home.md) | 125 | 340 MiB of files on a disk of 250 MB, and 0 | `sites/changed-clones-come-home` |
| F100 | [Send holes, and each name of a new file](early-copies.md#holes-and-several-names) | The script gets no new checkpoint | It gets each | `home/script-saves-sparse-checkpoint`, `home/script-saves-linked-checkpoint` |
| F65 | [Note a link that `chdir` or a path with `../` meets](bugs/deeper-link-differs-on-spare.md) | The spare's input, with 0 | Refused by name | `returns/link-entered-by-chdir`, `returns/link-on-relative-path` |
| F25 | Search the directory of a noted file that is gone | A renamed draft stays on the spare, with 0 | It is named, with 125 | `returns/renamed-result-under-first-nodes-mount` |

## Removed

Commit 52f5ab0e has these seven, each behind a variable `FERRY_TRY_*`, and their cases `returns/trial-*`. Commit e332052a removes them. Each case ran once with its remedy and once without.

| Row | Remedy | Gain | Cost |
|---|---|---|---|
| F25 | Make a moved rank's mounts private | No new disk is writable, even for a moment | The rank misses a server that every node mounts later, as an automounter does: `ENOENT` |
| F25 | A note for each written file | Each file could be named | 100,000 files in the rank's own directory leave 100,002 notes in memory, in place of 3. The job still moved. The search above gains most of it |
| F64 | Show another user's writable new name as an open file | The rank sees that name | The rank's own result of that name goes into the stranger's file on the spare. Nothing comes home, and the status is 125 |
| F81 | Put each store in `/var/tmp` if that is on the root's disk | A mount of which nothing has told hides no store: 0 in place of 125 | An epilog that empties `/var/tmp` takes a killed job's only copy of `/scratch`. `ferry recover` exits 1, and the result is lost |
| F82 | Carry a colleague's file that a rank has read | The rank can replace it. One that it has not read still gives `EBUSY` | A job that only reads 35 MiB of such input, on disks of 64 MiB, cannot be drained: the spare has room for 18 MiB |
| F83 | Take the directory above for the root, and show the spare's own for all else in it | `mv /var/job /var/done` works | A file beside it is a mount, so a rename onto it gives `EBUSY` and stops the script. A result in a directory beside it stays on the spare with 0. Without the remedy both are written, and named with 125 |
| F85 | Demand room for a draft on the group's first node too | A rank that replaces 21 MiB there gets no `ENOSPC`, since it stays away | A job that has written that file only once cannot go back either. Under a deadline it would be lost |

The second cost of F83 comes from the trial's form, which treats the other entries as staying by rule. The watch could be taught to tell those apart, but the first cost would remain, and `/` cannot be a root at all.

## Tried by hand

**F96, a rename by the keeper.** Two directories of one tmpfs were bound at two paths, as two stores are. The rename between the binds gave `EXDEV`, and one between the directories themselves succeeded.
But an open file that was renamed so had the path `/` in `/proc/self/fd`, and a process in a renamed directory got `ENOENT` from `getcwd` and from `..`. The file has left the mount through which it was opened.
So a loud failure, which `mv` gets round, would become a rank with open files that no later move could name.

## Tried before

- **F84 and F29.** [A cover without a listing](bugs/empty-root-vanishes.md) failed an ordinary job. A cover with the names that variables give was not built, since that job names its tables in none.
- **F29 and F84, a disk that hangs at the arrival.** A mount needs a lookup of its path. The only other answer is to refuse, and then any dead disk that the job never uses would bar its drain. That was only reasoned about.
- **F85, a later file.** At the move, a job that will write a large file looks like one that will not.
- **F86.** [A store on a smaller disk](bugs/spare-is-mounted-noexec.md) failed an ordinary job.

A second reader (a model) has read these attempts, and [the table](lost-files.md#the-rows) has the verdicts. The cases of F84 and F86 still demand the fix, so those two stay among the known issues.

## Not tried

**F73.** Wrappers for `fchmod` and `futimens` would very likely work. The project adds no more wrappers of the C library, so this part is a choice, and no proven limit.
