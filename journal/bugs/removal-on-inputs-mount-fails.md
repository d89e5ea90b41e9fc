# A moved rank could not remove its own file on the mount of its input

**Symptom.** On the mount of `--same-everywhere` input, the removal of a new file failed with `EACCES` in another user's process, and with `EMFILE` in one that had no free descriptors.

**Cause.** Each removal there [asks the owner service](../lent-input.md), and a failure to reach it went to the program.

**Fix.** Such input [is now read-only from the launch](../read-only-input.md), so nothing is lent, and no move changes what a call does.

**Before that.** After a failure, the process itself removes a file that was born since the group arrived, since the service would not keep that.

The removal of an older file still fails, as does any on a disk without times of birth. To let the process remove those too would delete the spare's input, so that was not tried.

**Cost.** Two more system calls after such a failure.

**Test.** `home/same-everywhere-is-read-only`, its variants, and `home/undeclared-input-can-be-changed`.

**Found by.** An independent tester (a model).
