# Another user can make root's `drain --here` wait and fail

**Symptom.** A process that poses as an agent and never answers holds the command for up to 10 minutes, and makes it exit 1. The true jobs are drained meanwhile.

**Cause.** Any user may run an agent, and its user controls it.

**Attempt.** The command was changed to take only processes that run its own executable. That failed in both directions. With another user's true job under that user's own copy of ferry, it exited 0 with "no job runs on this host". And with true agents under SIGSTOP, `--no-wait` still waited its 10 s and exited 1. So even a perfect test of the program would not help: a stopped agent with ranks is a job that a loss of power would end. The change was dropped, and the bug is open. The command names the user, and `--timeout` bounds the wait.

**Test.** `test_a_user_who_poses_as_an_agent_is_named_and_not_waited_for` shows it. `test_a_false_agent_does_not_fail_roots_drain` is expected to fail.

**Found by.** Not recorded. The manual stated it as a limit.
