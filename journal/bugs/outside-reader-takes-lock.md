# A monitor that only read a locked file made a drain end the job

**Symptom.** A rank held `flock` on its output, as HDF5 does. A process outside the job tried a shared lock in a loop, and got it while the lock
passed between hosts. The job stopped with 125.

**Cause.** `await_lock` failed at the first busy try after the source had let go, whoever held the lock.

**Fix.** The destination tests whether the holder only reads. If so the rank stays frozen, and the other ranks stay behind the fence, until it
has the lock. The contents are compared as before. The wait has no limit, since the only other way out is to stop the job. The root counts a
rank that waits at a destination in touch as present.

**Cost.** The job stands still for as long as the reader keeps the lock. A drain that waits longer than the node timeout exits 1.

**Test.** `limits/outside-reader-takes-lock`, and `test_a_reader_outside_the_job_is_waited_for_beyond_the_node_timeout`.

**Found by.** The reviews of 0432b01.
