# A drain with no thread left aborted its agent

**Symptom.** Under `ulimit -u` or a control group's `pids.max`, the first drain of a node aborted its agent with `std::system_error`. The job ended with 125.

**Cause.** The drain asked on a new thread whether it may raise its priority, and did so from the event loop, where nothing catches an exception.
Three other places started a thread where an exception is fatal or comes too late: the destructors of a group's shared memory and of the GPU's helper, and the lock on Java's counters after a commit.

**Fix.** Without a thread the answer is "no", and is not kept. The others use `run_detached`, which returns an error.

**Cost.** None.

**Test.** `scale/drain-without-a-thread-kills-agent`. A throw-away sweep also gave one end of about 90 drains between own disks a random number of threads or descriptors to spare, under four methods. Most of them failed, and the job was never harmed.

**Found by.** An independent tester (a model). The three other places were found by reading each start of a thread.
