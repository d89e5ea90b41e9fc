# A new job ran on outdated files, although ferry had a record of that

**Symptom.** After a kill, in a later Slurm allocation, or beside a second failed return, `ferry run` read the old restart file and ended with 0. `ferry recover` then changed the files under it. After `recover --host` a mended node stayed barred.

**Cause.** The bar was a file of its own, which only an orderly and complete end wrote, and which counted only within one allocation.

**Fix.** That file is gone. The bar follows from [the stores that an ended job owes](../store-receipts.md).

**Cost.** A requeued job is refused until `ferry recover` has run, even if the killed one had changed nothing: only the holder could tell.

**Test.** `returns/rerun-on-silent-node`, `rerun-after-kill`, `recover-under-new-job`, `recover-by-names-opens-the-node`; `test_under_slurm` in `test_files_go_home.py`.

**Found by.** An independent tester (a model).
