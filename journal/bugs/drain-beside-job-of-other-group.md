# A drain overlooked a job under another primary group

**Symptom.** After `newgrp`, a drain said "may lose power" beside the user's own running job.

**Cause.** A process shows its need of the host by a memfd, and the kernel lets only a process with the same user and group read `/proc/PID/fd`.

**Fix.** The process also binds an abstract name with a digest of its reason. The kernel tells anyone who has made a socket, so one of the user's own that no memfd explains counts as a need. The memfd stays, since the list of sockets can miss entries.

**Cost.** One more descriptor in each agent and launcher. It needs the module `unix_diag`.

**Test.** `holds/drain-beside-job-of-other-group`.

**Found by.** An independent tester (a model).
