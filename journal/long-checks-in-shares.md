# A random share of each long check

These runs, of 10 January 2027, had 80 minutes on eight cores for all checks together. So most ran only a share: tests in a shuffled order, and seeds from a random start.
Too much ran at once. Those cores mostly had 20 to 80 runnable threads, and the machine a load of up to 900. [The runs before](long-checks-on-own-cores.md) had cores of their own, and got much further for each core.

60519ffc takes no gated waves by default, and 14d3faf9 does. a7c2bf3f adds only the fix below and the tests' changes. None of these runs saw a later commit.

| Check | Commit | What ran | Result |
|---|---|---|---|
| Applications, with `--moves 10` | 60519ffc, 14d3faf9, a7c2bf3f | 13, 11 and 6 runs of 28 of the 62 tests. 23 of them drain continuously, 11 as root and 12 as nobody | **2 failed** on 14d3faf9, and passed on a7c2bf3f |
| Applications, in order, with 20 moves | 60519ffc | The first 18 tests to end | **1 failed** |
| The fault matrix of waves | 14d3faf9 | All 66 | Passed |
| The other fault matrices | 14d3faf9 | 555 of 2,500 | Passed |
| Failing calls | 14d3faf9 | 14 of 96 parts | 7 passed, **4 ran out of time** and 3 were killed by mistake |
| Differential, `auto` | 14d3faf9 | 100 programs from seed 609521, with 276 committed moves | 98 were equal, and **2 died** |
| Differential, `replay` | 14d3faf9 | 60 programs from seed 829027, with 167 committed moves | Equal |
| Differential, `waves` | a7c2bf3f | 100 programs from seed 241761, with 993 committed moves and 417 ranks in waves | Equal |
| Generated returns | 60519ffc | Seeds 4065 to 4088, which are 1,200 sequences | The judge called **2 lost and 2 wrong** |
| The lab | 60519ffc | 11 of 180 | **2 failed** |
| The lab, on Soft-RoCE | a7c2bf3f | 4 chosen tests | Passed |
| Open bugs | 14d3faf9 | All 41 | 35 failed as expected, 2 races passed, 2 were skipped, and **2 did not behave as listed** |
| The simulator | 60519ffc | 110,000 seeds, 2,200 rolls and 110 storms, each 11% of `make verify-long`. `scale 16384` did not run | Passed |
| Planted bugs | a7c2bf3f | 24 of the 85 for the simulator and the models, and none of the fuzzer's 13 | 23 were caught, and **1 is undecided** |
| `make dist-check` | 14d3faf9 | The archive and all 7 tests | Passed |

## What failed

- **ferry:** [an early copy hid a wipe](bugs/early-copy-hides-wipe.md), so one file of `ph.x` came home under another name. That is fixed.
- **The test of an unfit container** expected the refusal to name a namespace. Since df1a4d84 a refusal names an obstacle that no `--accept` lifts, which here is the open image file. The test now expects that.
- **NWChem** had one move refused, with "0 MiB are free". The open bug `security/stranger-claims-memory` ran in those very seconds, and agents read the claims of every process that they can see. That was not repeated.
- **The two lost versions were the judge's error** (`SEED=4080 ONLY=s004`, `SEED=4085 ONLY=s022`). Each had two names, and each side gave up one of them, so plain shells lose it too. The judge now asks for a name that is left.
  With both names of a staged file removed on purpose, the new judge finds 16 losses in 20 sequences. The old one finds the same 16, and the false one.
- **The two wrong trees are within the limits** (`SEED=4079`, s002 and s023). In each, a command fails on a colleague's file that the other side has replaced or renamed, since neither side sees the other's changes at once. No single order of the commands gives that tree. No version is lost. `make generated-returns` still fails for such a seed.
- **The lab was starved.** An undisturbed run reached step 2,615 of 2,620 at its time limit. Under MPICH on Soft-RoCE, an agent gave no answer for 10 s, in guests whose drains took up to 76 s. That test passed later, in 710 s.
- **Failing calls.** The four parts were still moving the rank within 15 s of their limit of 900 s, and never paused for more than 43 s. The parts that passed took up to 894 s, and the quickest took 295 s as the load fell.
- **Open bugs.** `returns/large-spool-beside-roots-job` failed in its set-up, and 5b6272ef has since taken it off the list. `returns/bystanders-log-bars-silent-node` passed 10 times of 10. The reason was not traced, so it is listed as a race.
- **The planted bug "two snapshots of one drain share the link"** was cut off twice, the second time after 200 s. Whether 100,000 seeds catch it is not known. The texts of all 98 planted bugs still match the sources.

## Two mistakes in running them

**Runs outside a pid namespace are slow on a crowded machine.** A move's prepare phase took 1.4 to 5 s in the fuzzer, and 0.3 to 1.2 s in a run beside it that had its own pid namespace. These are rough figures, and the methods differed.
An agent looks into every process of its user. `make test` has such namespaces, but `make applications` and `make differential` do not, so start them under `unshare --pid --mount-proc --kill-child`.

**A run was stopped from a list of pids that was 90 s old.** Pids had been used again, so other tests lost processes and directories. That ended the three parts of the failing calls, and a first run of 150 programs with waves, which had reported no failure.
The fuzzer's two deaths fell in that run's time too. One was a SIGKILL, the other's report was lost, and both seeds passed afterwards. Stop a run by its process group, or by the first process of its namespace.

That report was lost through a flaw of the fuzzer, which is fixed. After a death it repeated the undisturbed run on a new testbed with other paths, and then blamed itself. A planted death gives the same false complaint for seed 609599.

## An older kernel

Debian 11 has Linux 5.10 and Debian 12 has 6.1, so no kernel near 5.14 ran. On Debian 11's Linux 5.10 in the lab, a7c2bf3f behaved as documented.
`ferry check` failed and named Linux 5.13, a job of two ranks ran to its end, and its drain was refused with that reason.
