# The end of a rank's first process killed its filters

**Symptom.** `./model > >(gzip > log.gz)` left a cut log, `exec > >(tee log)` lost its last lines, and `system("gzip history &")`
left a broken archive. The job ended with 0, and no drain was needed.

**Cause.** The agent dropped a rank when its first process ended, and the keeper then killed all the others.

**Fix.** Open MPI 4's `mpirun` was measured. It waits until neither standard output nor standard error has a writer, and then
leaves whatever still runs alone. `hosting/rank_end.cpp` now waits for the same. A node must be left clean, so processes that have
closed both get 5 s and are then killed, and named on the rank's standard error. After a failure they have the time that all other
ranks have. Such a rank moves: the destination starts its first process again, lets it fork the others and found their group, and
ends it.

**Cost.** A daemon that keeps the rank's output open now keeps the job from ending, as under `mpirun`. One that has closed it
delays the end by 5 s. The agent holds two more descriptors for each rank. A process tree's image may begin with a process that
has ended.

**Test.** `tests/reproducers/run @rank-end`.

**Found by.** The reviews of 0432b01.
