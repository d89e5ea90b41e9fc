# A repaired machine kept the files of its former place

**Symptom.** A machine was replaced, repaired with its disk as it was, and took another place in the same job. The healthy job ended with 125, and the first group's old restart file kept the name.

**Cause.** A successor's file gave way only if it was from before the job.

**Fix.** The machine still has the job's seal and its list of early copies, whose times say until when it served its former place. What is no newer than that is set aside like an heir's earlier files.

**Test.** `tools/repaired-machine-keeps-outdated-file`, and `Home.ASuccessorSetsTheFilesOfItsFormerPlaceAside`.

**Found by.** An independent tester (a model).
