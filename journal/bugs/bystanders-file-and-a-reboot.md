# After a drain and a reboot, a bystander's file ended the job with 125

**Symptom.** Another program of the user's renewed a state file by a rename, during the job and again after the drained node's reboot. The job had never touched it. It ended with 125, and the outdated duplicate was called the job's version.

**Cause.** On a node with a new agent, a later version in another inode might be input that a prolog had staged over the job's output. So it never counted as following the group's.

**Fix.** It keeps the name if it lies outside the job's working and declared directories, and the group has changed nothing in its directory since it left. The group's version is saved in `removed.ferry-ID`, and ferry says so. Nothing records who wrote a file, so this is a guess, which chooses only the name.

**Cost.** Output in such a directory that a prolog stages over loses its name, with status 0 and that message. A bystander's file in a directory that the job uses still gives 125.

**Test.** `returns/bystanders-file-and-a-reboot`.

**Found by.** An independent tester (a model).
