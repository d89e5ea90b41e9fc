# A rank that had failed alone could not move

**Symptom.** Under Hydra's rules, a rank whose first process had exited with 5 went on for as long as its background command. Every drain was refused with "the process has ended", also before a deadline.

**Cause.** The image could describe an ended first process only with the status 0.

**Fix.** It carries the status of any exit, and the destination's stand-in exits with that. A first process that a signal has killed still refuses the move, since the keeper's own death looks the same.

**Test.** `dying/failed-rank-with-leftover-bars-drain`.

**Found by.** An independent tester (a model).
