# A drain gave up when its borrowed machine died or refused

**Symptom.** The drain exited 1, or a preemption ended the job, while sound machines stood idle. So did a drain that had lost a race for a machine.

**Cause.** A drain stopped waiting after any failed attempt, and excluded the place rather than the machine. The watch saw no need beside an empty machine.

**Fix.** A drain waits for up to four machines. The watch gives one back beside which a drain has waited for 10 s, and excludes it from the next request.

**Cost.** A job whose ranks fit nowhere borrows four machines before its drain fails.

**Test.** `audit/borrowed-machine-dies-in-move`, `user/borrowed-node-refuses-and-job-ends`, and `test_one_command_replaces_more_nodes_than_the_pool_has`.

**Found by.** An independent tester (a model).
