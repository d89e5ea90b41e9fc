# A job that ended on a spare swapped the files of another job there

**Symptom.** That job read the first one's restart file. Its rewrite then went through a hard link into the kept store, and home.

**Cause.** Files of a gone node took the names of whatever was older than their job.

**Fix.** An agent whose ranks use the real paths shows that to its host. If one of the names is taken while another job does, the files stay in their store, and ferry says where. Jobs under `mpirun`, or in another mount namespace, show nothing.

**Cost.** Those files get their names only by `ferry recover`.

**Test.** `sites/settling-under-a-running-job`.

**Found by.** An independent tester (a model).
