# The long checks after the bug fixes

These ran on 6 January 2027, side by side on 32 cores, mostly with three to seven times more busy threads than cores. None ran on the last commit,
so each row names its own. The last change to `src` is ec609a7a.

| Check | Commit | Result |
|---|---|---|
| The promises' audit | cb1dedcc | 184 jobs. It found four new bugs, of which three are fixed. Its results are in `tests/promises/results.md` of 73ba6eef |
| The fault matrix | cb1dedcc | All 2,500 cases passed |
| Failing calls | bc8e40cd | **35 of 96 shards ran**, and passed. Of 26 on f16ec452, one [hung](bugs/stale-wake-count.md) |
| The soak | 9cd3a99c | **8 of its 40 jobs ran**, and passed: 400 drains and 200 million messages |
| The simulator | bc8e40cd | A million seeds from 91,000,000 kept every promise |
| `make nine-days` | bc8e40cd | All 100 reclaims, with 42 reboots; LAMMPS gave `mpirun`'s output. It had priority over the other checks. Without that, a run on f16ec452 failed after 15 reclaims, since its slow node was not drained within 180 s. The load was then over 200 |
| `make applications` | bc8e40cd | **52 of 54 passed.** NWChem's restart on staged input met [a refusal](bugs/spare-lost-its-staged-file.md) twice |
| The differential fuzzer | 9cd3a99c | **Stopped before the end of 2,000 programs. One had failed**, by [an `mremap`](bugs/mremap-over-strangers.md). 10,000 passed on 279b9046 |
| 2,048 ranks on 512 stand-in nodes | ec609a7a | Three drains, and the right digest. Each took 16 to 20 s, with a freeze of 0.6 to 1.2 s |
| `make demo` in a new Debian root | d718176c | Passed. `make test` there [lacked a package](bugs/lab-needs-netbase.md) |
| `make lab` | | **Not run in full.** `make test` has five of its tests, and the audit had emulated NFS, RDMA and mixed CPUs |

The search for bugs has not converged. Each round of attacks on the fixes found faults in them, the last one too.

## Generated file programs

At b1737c3d, the seeds 0 to 599 of `make generated-files` passed: 1,200 of its 10,000 programs.

## After the collectives, the relay and the new copy

At 84f458bc, 500,000 seeds of the simulator, from 3,000,000 on, kept every promise. Of eight jobs of the audit, seven kept theirs. `twins --seed 416146` left three stores on a node (P45).
