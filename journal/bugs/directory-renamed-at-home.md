# A directory that the script had renamed stayed outdated in silence

**Symptom.** The script renamed the run's directory while a moved rank worked in it. The job ended with 0, and the new restart file was in a recreated directory.

**Cause.** The plan saw only a removal.

**Fix.** The return finds the directory by its identity, keeps both, names both and gives 125. To follow the rename was considered and not built: a rank that makes the directory again and writes by its path looks the same, and its files would then overwrite those that the script had put aside.

**Cost.** 125 where `mpirun` gives 0.

**Test.** `home/directory-renamed-at-home`.

**Found by.** An independent tester (a model).
