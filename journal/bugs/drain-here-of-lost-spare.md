# An ordinary user's `drain --here` did not hold on a lost spare

**Symptom.** The command exited 0, and the job then started an agent there, which took a rank. After a reboot, another user could cause the same with an empty file.

**Cause.** The note was ignored in the spare's old boot. A file of that name counted as the note, but the agent demanded the right owner.

**Fix.** Every agent that returns heeds the note. The command fails if another user's files have its name. The name now includes the network namespace, as that of root's mark does.

**Cost.** The note keeps lost spares of later jobs away too, until `undrain --here`, `ferry undrain` or a reboot.

**Test.** `operator/drain-here-of-lost-spare-does-not-hold` and `operator/stranger-voids-drain-here`. The new name alone would pass the second, so `operator/stranger-takes-name-of-note` takes the real one.

**Found by.** An independent tester (a model).
