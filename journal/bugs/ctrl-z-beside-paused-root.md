# Ctrl-Z stopped only the launcher if the root was slow

**Symptom.** The ranks ran on.

**Cause.** The launcher stopped itself after 200 ms, whether or not the signal had left.

**Fix.** It waits until the root's reply shows the signal. After 10 s it says that the ranks may run on, and stops.

**Cost.** Ctrl-Z can take that long.

**Test.** `control/ctrl-z-beside-paused-root`.

**Found by.** An independent tester (a model).
