# A launch on hundreds of nodes could hang in the exchange of keys

**Symptom.** With a command that writes all its agents' requests before it reads an answer, the launcher hung, deaf to its own deadline. The
two pipes hold about 200 answers and 400 requests.

**Cause.** The pipe for the answers was blocking, although the code expected otherwise. A launcher that waited there read no more requests.

**Fix.** The pipe does not block.

**Cost.** None.

**Test.** `AgentStart.AnswersMoreAgentsThanItsPipesHoldLinesFor`, with 2,000 nodes.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
