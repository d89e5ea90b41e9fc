# A second allocation was asked for with two kinds of memory

**Symptom.** With `--rejoin-options=--mem-per-cpu=N` in a job of `--mem=0`, `sbatch` refused the request, and the node never returned.

**Cause.** The user's options followed the inherited ones in order to override them. But `--mem`, `--mem-per-cpu` and `--mem-per-gpu` exclude each other.

**Fix.** Any of them in `--rejoin-options` replaces the inherited one. A job's `--mem=0` likewise replaces what a stale variable says.

**Cost.** None.

**Test.** `control/second-allocation-with-own-memory`. The stale variable has no test.

**Found by.** An independent tester (a model).
