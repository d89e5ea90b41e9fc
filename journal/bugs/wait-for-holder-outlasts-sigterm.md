# A launcher that waited for a silent holder ignored SIGTERM

**Symptom.** The holder went off during the return. The launcher waited for the node timeout, even after SIGTERM or Ctrl-C.

**Cause.** Only a second signal interrupted the return, and so a05fd2d6's wait.

**Fix.** Any interrupt ends the wait for a silent holder. A return under way goes on. At first a signal that was only passed on to the ranks counted too, so a job that outlived it did not wait (`returns/interrupt-ends-later-wait-for-holder`).

**Cost.** None.

**Test.** `returns/wait-for-holder-outlasts-sigterm`.

**Found by.** An independent tester (a model).
