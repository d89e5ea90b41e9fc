# A rank whose move was committing got no SIGTERM at a stop

**Symptom.** After SIGTERM, Ctrl-C or `ferry stop` in a commit, the other ranks wrote their restart files and the arriving one did not. The status was 143 as usual. It struck one of about 120 random stops of drains.

**Causes.** A rank that arrived on a node that had heard of the end was killed at once. That looked like the only cause, but the case still failed without it: a spare with no rank had already left the job, and its agent exited a few milliseconds after the arrival.

**Fix.** Such a rank gets SIGTERM with the others, or at once if those have had it, and then the usual grace. A node with an open arrival stays in the job for up to 2 s.

**Cost.** If the source dies in that commit, the job's end takes those 2 s longer. A commit that is decided later than that still gets no SIGTERM.

**Test.** `core/stop-in-commit-gives-no-sigterm`.

**Found by.** An independent tester (a model).
