# A generated test of local files

## The problem

Hand-written cases about a node's disk did not converge: each fix was followed by a new case beside it. A case also tests only what its author thought of.

## The test

`tests/system/test_generated_files.py` runs two programs in one job, each on two ranks of a node with its own ext4 disk or tmpfs, and with the same 14 names.
The seed decides 5 rounds of 40 operations: writes, links, renames, modes, times, attributes, pipes, held descriptors and shared mappings. A third of the calls are raw, and a
static program does some. All four nodes have other files under those names. Between and within the rounds a node is drained to any other, and three times in ten it then loses power.

The ranks' logs, and every node's files at the end, must equal those of the same job without drains. What differs between two runs anyway (inode numbers, the order of
listings, times that the seed has not set) is compared within the run: across a drain, and between neighbours.

Few names and no generator process were chosen on purpose. With few names most operations collide, and a seed with its list of drains is short enough to read.
The moment of a drain within a round is not fixed, so a seed does not replay exactly.

## What it found

| Code | Failed | Cause |
|---|---|---|
| 73ba6eef | 4 of 4 jobs | Every drain was refused, since the spares had other files under those names |
| The store, first wired | 9 of 12 | An open file with only its second name left; neighbours that disagreed on a reused inode number; a directory's time after the return |
| After those fixes | 1 of 12 | A file that was open for writing and then made read-only could not be opened again |
| Seeds 100 to 456 | 10 of 357 | 4: a read-only directory's attributes did not go home. 1: two names with equal contents had become one file, and stayed two. 3: a wrong message for a file in a closed directory. 2 remain, below |

Five of those last ten were silent, and no hand-written test had come near them.

## What it excuses

- A refusal because the job has closed a directory to itself (mode 600). The walk cannot read it, and the ranks stay.
- The working directory's own time, while another group's store comes or goes in it. Only its owner could set that back.

## What failed aloud

- Seed 131: a file that is removed, mapped and open twice is refused, since ferry cannot tell which descriptor the mapping came from.
- Seed 108: a directory that the job had closed on the first node, and opened later, bars the return. The status is 125, and the files stay in their store.

## The last run

Seeds 1000 to 1323, on the code with all those fixes: 2 of 324 jobs failed. Seed 1000 fails as 108 does. In seed 1112 two names of one empty file came home as two files, with status 0; it is not traced.
That makes 1,362 programs in the two runs. The 10,000 have not been run: they take about 50 minutes on 32 cores.

`make applications` ran beside it for six minutes: 20 passed, and `espresso-staged-nobody` failed with output files missing. The job ended 4 ms after a drain of its first node, and the log
has 16 files written there 60 ms later. The test wipes half of the drained nodes' disks right after the drain, so it has probably wiped files that had just come home. That is inferred from the times, and not shown.

## How those ended

| Failure | Cause | Fix |
|---|---|---|
| Seeds 108 and 1000 | The return opened a directory only for writing, and only the last on the way | `OpenWay` opens each closed one for one call, and closes it again |
| Seed 131 | The question for a mapping's descriptor was not asked if the file was gone | It is asked if the mapping is shared and can write |
| Seed 1112 | Not the emptiness: the old name had a new mode, so the plan took it for a stranger's file, and did not link it | A file that is as it left may be linked too |
| `espresso-staged-nobody` | Three moments of a wipe can give its symptom; see below | |

The four seeds pass now, and so did seeds 2000 to 2071.

The guess about the application was only a third of the truth. Which of these moments that run met is not known, and one more run passed.

- **Before the return,** under the same agent. Output that the group had not touched since the drain came back only below `removed.ferry-ID`, with a notice. A job that ends 4 ms after its drain has touched nothing, so this fits best.
  Such files now get their names if the working directory has lost every file, and one of those was older than the job (`test_output_gets_its_name_back_in_a_working_directory_that_was_wiped`).
- **Within the return.** Nothing looked again after the steps, and the store was removed. The recipient now checks its staging directory and each new name last, and plans again as for an empty node (`test_a_disk_that_is_wiped_within_the_return_loses_nothing`).
- **After the return.** That is the test's fault, as it would be under `mpirun`. It now wipes only while a rank lives, with the node's agent paused.

## Seeds 600 to 1,475

Seeds 600 to 1,433 ran on b6e8e67e, and the rest on f6b78dbb, on a machine with a load of 100 to 330. A job took about 11 CPU seconds. Of the 876 jobs, 869 equalled their undisturbed runs, and none differed.
Seven were not compared, since a drain was refused, and were not run again. Six jobs of root's (759, 787, 791, 795, 803 and 1,359) met a process that counted as stuck in the kernel, four of them the same one.
In 1,384 the destination was silent for 8 s. Neither cause was traced. Seeds from 1,476 on have not run.
