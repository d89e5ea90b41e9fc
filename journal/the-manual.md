# A manual for a newcomer

**The problem.** The manual had grown to 70 pages side by side, since each fix added a clause and a page could have 5 KB. Half of a README of 10 KB was limits and bugs, in words that it never explained.
A reader (a model) who tried ferry as a new user concluded that it loses files, and missed a whole job script and a guide for the administrator.

| Option | Size | Outcome |
|---|---|---|
| Rewrite every page in plain sentences | Over 400 KB | Not tried. It would be longer still, and would give no order of reading |
| Keep ten chapters, and delete the rest | 60 KB | Rejected. The exact rules for files and allocations are what the tests and the lists of limits refer to |
| Chapters in the order of use, over a reference and the internals | 11 chapters of 60 KB, and a README of 4 KB | Chosen. The chapters replace eight pages, whose fine print went to the man pages and the reference |

**The examples are tested from the pages.** `test_chapters.py` types each `sh` block as an ordinary user: on stand-in nodes, over a real sshd, and under a real Slurm. That takes about 110 CPU seconds.
Commands that build ferry or change a machine as root are not run. Only ferry's options in them are checked.

**What went wrong.**

- The example model had no restart files, so a script with segments would have been make-believe. It got `--restart`. The test compares the digest after two segments and a lost node with that of one plain run.
- The first draft of the script marked a segment as done after it had moved the link `latest`. A kill between the two would have run the segment again with no steps, and emptied its history. The link is now the only mark.
- One test of the drain and the resubmission took 97 s, partly because `sbatch --wait` polls ever more slowly. They are two tests now, of 52 and 30 s on a busy machine, and the script has two segments in place of three. Under the test's Slurm each launch takes about 4 s, of which 3 pass after its ranks have ended.
- Each test has a fresh directory, so none showed that chapter 1 left the file `stop` behind, which would have ended every later example at once. Reading the chapters in order did.
- Without slurmdbd, the Slurm examples print that "no node may lose power", although they have `--no-kill`. Chapter 4 now says so.

## A first reading

A reader (a model) that had seen only the README, the chapters and the man pages then worked through them as an ordinary user. Its site was Slurm 22.05 with slurmdbd, `proctrack/cgroup` and sshd, on six nodes in namespaces.
It installed ferry with `cmake --install` and from the unpacked Debian package, so it did not try the compile. It ran most examples of chapters 1 to 8 and 10, the job script with and without a drain, a preemption under `ferry sbatch`, and steps 2 to 4 of the site's set-up.
The job script's saved files were equal with and without the drain. The reader did not try AppArmor, systemd, GPUs or a loss of power.

| Where it stumbled | Why the tests had not | Mend |
|---|---|---|
| A script with `--no-kill` was told that no node may lose power, and its drain exited 1 | They had no slurmdbd, and so expected that message | [ferry waits for the accounting](bugs/accounting-lags-behind-launch.md) |
| With `module load` in `/etc/profile.d/ferry.sh`, every login printed "module: command not found" | They set `PATH` themselves | Chapter 9 names a file that sorts after `modules.sh`, and says how to check the set-up |
| A script's own `module load` of an MPI hides ferry's `mpirun`, and loading `ferry-mpirun` again does nothing | Likewise | Chapter 9 says so, and gives two commands that a test runs |
| After `ferry stop`, the drained host never reached the file `away` | They wait for that before they end the job | Chapter 7 says that the job's end releases no machine |
| "rank 2 moved from n1:" named no destination if that was borrowed | They read `ferry status` | The drain names it |
| The job script was over before a drain could be tried, and a second submission would have done nothing | They wrap the model in a script that waits | Chapter 6 says to add `--pause`, and to remove `saved` |
| The job's output began with what looked like an error of `ferry recover`, and repeated "of which 0 start empty" | They look only for the model's lines | The launcher says "no spare", and chapter 6 explains both lines |
| Chapter 10's `sed` printed the drain of chapter 1's job | Each has a fresh home | The example prints the latest drain |
| The standing agent of chapter 2 stayed, with no pid to signal | They kill all on that host | The chapter says where the pid stands |
| `ferry status` had lines that no chapter showed: "time to drain", "networks of", and four stores in place of one | They do not compare `text` blocks | Chapters 4 and 8 explain them |
| While the job waited in Slurm's queue, `ferry drain` could not reach a node of the cancelled job before it | They wait for the job to run | Chapter 4 says from when the commands know a job. The message is unchanged |
| After `scancel` the job kept its nodes for 20 to 30 s, and the job script's directories stayed on them. The resubmitted script gave the right files | They let jobs end by themselves | Chapters 4 and 6 say so. The agents' wait of 10 s is unchanged |
| "First node" meant both the script's node and the node on which ranks began | | It has only the second meaning |
| Chapter 7's script lacks `--no-kill`, which chapter 4 demands. Nothing said where `pool` is, what `LOCAL_DISK` is in chapter 6, or where the Debian package installs | | A sentence for each |
| Riddles: "frozen", "no launcher", `--grace 0`, "A deadline never ends a drain", "drain it again before a second reboot", the row on replay, and a table that read "If the job has: No option" | | Rewritten or explained in place |

The entry for 0.4.0 in the changelog had 22 KB, with 46 upgrade steps in the order of their making. It lacked the site's defaults, `ferry status --all`, and the steps for the input of `srun` and for later launches beside a drained node. It now has 14 KB, opens with what is new, sorts the steps by subject, and sums up the fixes.

**What is left.** The list of known issues is still written by hand, and many of its entries lack a workaround. "Root" has one meaning in the chapters, but the reference and the code still use it for a directory and for an agent too.
