# A rank's library did not check its agent's version

**Symptom.** None was seen. After an upgrade in place, the next MPI program of a running rank's script would load the new library,
and talk to the old agent in messages of another layout.

**Cause.** Only connections between nodes and commands compared `wire_version`.

**Fix.** The agent puts its version into the rank's environment. A library with another stops the job with 125 and names both.

**Cost.** One more variable.

**Test.** `test_a_library_of_another_version_than_the_agent_stops_the_job`.

**Found by.** A tester of operations, by reading.
