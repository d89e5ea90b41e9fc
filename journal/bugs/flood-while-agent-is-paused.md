# A paused agent lifted the bound on unreceived messages

**Symptom.** While its agent was paused for 10 s, a flooded rank grew until the kernel killed it.

**Cause.** Each relief used the room of the agent's last answer again. Before the first answer that room had no end.

**Fix.** The rank remembers no room. Only an answer carries out a relief, and only one.

**Cost.** A rank that needs a relief waits for its paused agent.

**Test.** `messages/flood-while-agent-is-paused`, and `BacklogTest.NobodyIsRelievedWithoutAnAnswerAndLateAnswersGiveOneRelief`.

**Found by.** An independent tester (a model).
