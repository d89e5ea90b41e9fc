# A stop file does not reach a group beside ranks that have never moved

**Symptom.** Rank 0 moves in beside rank 1. `touch STOP` there does not reach it, and only the agent's log says so.

**Cause.** inotify does not say who has made a file. So nothing is passed on while any rank sees the real directory.

**Fix.** None. In a28e215c each rank noted the files that it made, and all others were passed on. That was undone, since an independent tester (a model) showed wrong answers in plain use:

- A file may be meant for the unmoved ranks. A task was done twice, and one job's stop file stopped another (`late/task-file-of-unmoved-rank`, `late/stop-file-of-other-job`).
- A file that `posix_spawn` had opened was not noted, and its text came home in another rank's log (`late/unnoted-file-of-unmoved-rank`).

No knowledge of a file's maker would end the first of these.

**Cost.** None.

**Test.** `late/stop-file-beside-unmoved-rank` and `late/stop-file-beside-static-program`, expected failures.

**Found by.** An independent tester (a model), in the audit's scenario `homecoming`.
