# A job whose agent was just dying was called unreachable, and not over

**Symptom.** `test_commands_pick_a_job_by_name_and_clear_stale_contacts` failed once on a busy machine: the contact file of a killed job stayed.

**Cause.** A killed agent's port stays open until its last thread has ended. A call in that moment is taken and then reset, and only a refused call counted as proof that the agent is gone.

**Fix.** A command repeats a call that was reset, once.

**Cost.** None.

**Test.** `test_a_call_that_a_dying_agent_resets_clears_its_contact`.

**Found by.** A developer, in a run of `make test`.
