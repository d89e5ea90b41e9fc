# With Slurm's private /tmp on the scratch disk, no rank could move

**Symptom.** The site had `job_container/tmpfs`, with its `BasePath` on a disk that users can write. Every move of an ordinary user's rank aborted with "cannot mount /tmp at the destination", though the dry run passed.

**Cause.** By the table of mounts, `/tmp` was a second path to a part of the scratch disk, so it was to be mounted from that root's copy. But that part lies behind a closed directory of root's, and had not travelled.

**Fix.** A mount is a second path only if the user can reach the first. Otherwise it is a root of its own.

**Test.** `clients/private-tmp-bars-every-drain`.

**Found by.** An independent tester (a model).
