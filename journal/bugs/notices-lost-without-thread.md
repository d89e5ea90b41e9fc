# A launcher that got no thread failed in silence

**Symptom.** Under a low `ulimit -u`, `ferry run` exited with 125 and printed nothing.

**Cause.** Its messages go to a thread of their own, and were dropped if that could not be started.

**Fix.** The launcher then writes them itself.

**Cost.** Such a launcher can again be held up by a reader that has paused.

**Test.** `test_a_launch_with_too_few_processes_ends_with_an_error`, which meets that limit only now and then.

**Found by.** The test suite.
