# `ferry watch` waited for Slurm in its loop, and lost track of requests

**Symptom.** By reading: a slow controller used up a preempted node's grace time. A failed `scancel` or change of a request was never repeated, and a node that came just after its drain was called off stayed until the end. A machine whose join or departure lost its answer could be released while in the job, or never.

**Cause.** The lender made its calls and its decisions in one place, and ignored some results.

**Fix.** A worker makes the calls, and [three pure machines](../joins-in-a-storm.md#the-policy-as-state-machines) decide.

**Cost.** The watch has two more threads.

**Test.** `BorrowingModel`, and `test_a_slow_request_for_a_node_holds_up_no_other_drain`.

**Found by.** A review of the design (a model).
