# `ferry stop` took the job from a healthy launcher

**Symptom.** A stop during a change of the root made the launcher exit 125, without the last lines. It was one of about 120 ends.

**Cause.** A new root has no launcher for some milliseconds, and the command then took its part.

**Fix.** A launcher on the command's own host gets 10 s to return.

**Cost.** A stop beside a launcher that is paused or cut off takes that much longer. A launcher on another host can still lose the job in that moment.

**Test.** `test_a_stop_lets_a_launcher_on_its_host_return`.

**Found by.** An independent tester (a model).
