# `ferry stop` waits for the wrong launcher

**Symptom.** `ferry stop` waits 60 s and fails if the script goes on to a job of the same name. Beside `ferry attach`, it returns before the files are home.

**Cause.** It knew the launcher by the text of the duty of `ferry run`, which has only the job's name.

**Fix.** Both commands hold a mark with the job's id.

**Cost.** One descriptor in the launcher.

**Test.** `returns/stop-waits-for-next-job` and `returns/stop-of-attached-job`.

**Found by.** An independent tester (a model).
