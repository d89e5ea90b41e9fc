# After a drain, a job script copied the old restart file home

**Symptom.** A script on the first node staged a restart file in, ran the model, and copied the file home. That node had been drained. The script got the old file, and every status was 0.

**Cause.** Local files went along with the ranks, and stayed where the ranks ended.

**Fix.** The group's changes are applied on its first node before `ferry run` returns ([design](../files-go-home.md)).

**Cost.** The job's end waits for that copy. A first node that is up but cannot take the files gives status 125.

**Test.** `process/stage-out-after-drain`; `tests/system/test_files_go_home.py`.

**Found by.** Plain use, with an ordinary job script.
