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

**What is left.** The list of known issues is still written by hand, and many of its entries lack a workaround. "Root" has one meaning in the chapters, but the reference and the code still use it for a directory and for an agent too.
