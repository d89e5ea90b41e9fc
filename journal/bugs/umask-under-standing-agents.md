# Ranks under standing agents had the agent's umask

**Symptom.** A user with umask 077 got results that all could read, because the agent had been started with 022.

**Cause.** A rank inherited the umask of its agent. That is right where the launcher starts the agent. srun passes the umask on,
and over ssh the launchers of all four MPIs leave ranks with that of the user's login. A standing agent has neither.

**Fix.** A job for standing agents carries the launcher's umask, as one for slurmd does.

**Cost.** `Part` and the keeper's orders have a new field.

**Test.** `test_standing_agents_give_ranks_the_launchers_umask`.

**Found by.** A tester of operations.
