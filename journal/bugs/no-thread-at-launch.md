# A launch that ran out of processes aborted, or left a rank unable to move

**Symptom.** At `ulimit -u` or `kernel.pid_max`, the launcher, an agent or a rank ended with "terminate called after throwing an instance of 'std::system_error'".
At two other limits a rank started without namespaces, with the advice that moves need Linux 5.13.

**Cause.** Nothing caught the failure of the log's thread or of a rank's service thread. A keeper took every failure while it made its namespaces for a denial.

**Fix.** Each ends with one line that names the limit, and the job with status 125. `EAGAIN` is no denial.

**Cost.** None.

**Test.** `test_a_launch_with_too_few_processes_ends_with_an_error` tries each limit from 1 until the job runs.

**Found by.** A launch of 1,000 stand-in nodes, and then that test.
