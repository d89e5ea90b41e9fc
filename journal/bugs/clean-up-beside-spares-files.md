# A moved rank's `rm *` deleted another program's file on the spare

**Symptom.** A small file that another of the user's programs made in the spare's real directory appeared among the rank's files. When the rank removed it, the original went too.

**Cause.** ferry cannot tell such a file from a stop file, and deleted on that guess.

**Fix.** The original goes only on the group's first node, where the rank could have removed it without ferry. Elsewhere it stays, and is passed on again at its next write. The rank still sees such files, which is the price of stop files.

**Cost.** A stop file that the job has consumed stays on the spare.

**Test.** `home/clean-up-beside-spares-files`. In `sites/clean-up-takes-other-jobs-result` and its namesake in `returns`, the file is another job's only result.

**Found by.** An independent tester (a model), from the manual.
