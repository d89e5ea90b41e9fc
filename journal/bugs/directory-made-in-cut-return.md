# A directory kept the mode 700 after a return that was cut short

**Symptom.** `ferry recover` exited 0.

**Cause.** The agent was killed between `mkdir` and `chmod`, and the next plan took the directory as it was.

**Fix.** Under a new agent, such an empty directory of the user's is made anew.

**Cost.** None.

**Test.** `merge/directory-made-in-cut-return`.

**Found by.** An independent tester (a model).
