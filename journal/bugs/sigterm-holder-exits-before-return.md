# An agent that had had SIGTERM exited with the only copy

**Symptom.** A holder's drain for SIGTERM was under way when the job ended, and the first node had no agent. The holder's agent exited 7 ms before the launcher's call. The job ended with 125, and the machine could go with the only copy.

**Cause.** An agent that must quit did not wait for a command or for a return under way.

**Fix.** If the signal came during a job, it stays for up to 10 s after that job while its files are needed. A second signal then ends it at once.

**Cost.** Such an agent exits up to 10 s later. A return that takes longer is still cut short, and left to `ferry recover`.

**Test.** `returns/sigterm-holder-exits-before-return`.

**Found by.** An independent tester (a model), in `tests/promises/run --seed 340019 exodus`.
