# A directory that a moved rank had archived kept its old name at home

**Symptom.** A moved rank ran `mv run run.1; mkdir run`. At home, `--same-everywhere` input stayed in `run`. So did the first line that the script had added to an empty log before that. The status was 0.

**Cause.** A directory whose name the group has used again [is not renamed if others have worked in it](archive-beside-idle-shell.md). An entry that had never travelled counted as a new one, and a write to an empty file as an overwrite.

**Fix.** An entry counts as old if it was left out, or if it cannot travel and its times of change show that it was there at the departure. A write to an empty file goes with the directory if it is older than the group's new directory.

**Cost.** The second rule compares two nodes' clocks. If they differ, it can choose the wrong directory for that file, but loses no contents.

**Test.** `late/archived-directory-with-staged-input`, `late/archived-directory-with-empty-log`.

**Found by.** An independent tester (a model).
