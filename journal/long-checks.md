# The long checks on a crowded machine

They had not run on the last 25,000 lines. These runs of 8 January 2027 shared 32 cores with other work, mostly at a load of 150 to 350, and each got two to four cores.
**Most did not run in full.** `pytest` stands for `FERRY_BUILD=build python3 -m pytest`. CPU times leave out processes that had left their parents, as Slurm's steps do.

| Command | Commit | What ran | Wall | CPU |
|---|---|---|---|---|
| `pytest tests/applications -n 3` | 5ab50ea4 | **55 of 58** passed before it was stopped. The other three passed in a run of `test_rolling_patch.py` and `test_slurm_reboots.py` with `-n 4` | 74 + 4 min | 3.6 h |
| `pytest tests/system/test_fault_matrix*.py --whole-matrix -n 20` | 5ab50ea4 | **1,993 of 2,500**: 1,992 passed and **1 failed** | 64 min | 4.0 h |
| `pytest tests/system/test_failing_calls.py --whole-matrix` | | **Not run** | | |
| `pytest tests/system/test_soak.py --soak-jobs 20 --soak-drains 50 --timeout 3600 -n 3` | 5ab50ea4 | **3 of 40 jobs**, one of each kind: the seeds 0, 20 and 30. They passed | 25 min | 45 min |
| `pytest tests/lab -n 2`, in two parts | 5ab50ea4 | **47 of 175**: 34 passed, 1 was skipped and **12 failed** | 44 min | about 70 min |
| Five of the lab's tests, after its two fixes | 6671c068, with 5ab50ea4's build | They passed | 9 min | 13 min |
| `tests/nine_days/run` | 5ab50ea4 | **Failed after 40 of 100 reclaims** | 16 min | over 19 min |
| `tests/nine_days/run` | f390d36e | **Failed after 93 of 100 reclaims** | 27 min | over 75 min |
| `tests/nine_days/run --reclaims 15 --minutes 8` | f390d36e | Passed, with a roll but no slow node. The output was `mpirun`'s, and the levels were flat | 5 min | over 10 min |

## What the failures were

- **Nine days: a slow node was not drained within 180 s**, in both long runs, so neither compared its output. Other work was taking every node's core: soon after the second failure,
  74 threads were runnable on the six. Load is the likely cause, but that is not proven, since the agents log their metrics only at the debug level. Nothing was changed.
- **The matrix: `source.twin-running-source-restart`.** An unrelated script sent SIGTERM to outdated pids, of which three were by then this case's agents.
- **The lab, eight failures: a guest stayed closed.** Root's `ferry drain --here` now bars new jobs, and tests share their guests. That test now undrains its guest.
- **The lab, one failure: the checker of the RDMA tests crashed.** They use one part of the promises' checker, and only another part had `conclude`.
- **The lab, three failures: two moves took over the 120 s that the program waits**, in `mapping_seams`, `memory_churn` and `directories-3`.
  In the first two, the starved guests copied 1 to 2 MB/s. Nothing was changed. A second try of those two was stopped unfinished after three minutes, so load is not proven to be the whole cause.

## An agent's memory jumped from 5 to 17 MB

That was in the first run of nine days, after the roll. The first guess was malloc's arenas. They do keep free memory: `malloc_trim` gave back 2 MB after 12 drains. But that is too little, so no trim was added.

The launcher had announced that a drain would carry 1,373 MiB from `/tmp`, though the nodes shared it and moves carried 6 MB. A node with a boot id of its own proves by a lock that it is on the same kernel.
The survey of local files kept its peer's answer, and the lock ended with that peer's agent. So the survey took all disks for local, and walked 131,000 files. A move gets a fresh answer.

Asking the peer in every round would cost a connection each time, and fail while that node is off. So the survey remembers what the lock has shown (f390d36e).
Over 93 reclaims the largest agent then had 5,608 KiB in the second quarter, 6,328 in the last, and 6,432 at most. Descriptors, files and processes stayed level.

## A new Debian root

At a80d2d8c, in a root from `debootstrap`, `make demo` passed. An ordinary user ran the tutorial, with its drain, after `make install` from a clone, and again from the deb.
At first `make deb` failed inside CPack for want of `file`; it now names that package. `make test` was not run there.
