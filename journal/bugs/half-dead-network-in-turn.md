# A second network that drops large packets costs a job 27 s for each link in turn

**Symptom.** One job stood still for 70 s. A long message that goes around a ring of five nodes loses 27 s at each hop. Where the same five nodes used their links at once, the job lost 27 s in all.

**Cause.** An agent gives a path up only once a rank has waited on it, and trials have shown that the listed address is better. That verdict is for one pair of nodes.

**Fix.** None was tried. The senders are all different nodes, so it is not enough for an agent to distrust the network towards all its peers. The verdict would have to go to the whole job,
and one bad port would then put all healthy links on trial. The job goes on by itself, and loses only time.

**Cost.** None.

**Test.** `network/second-network-half-dead-in-turn`, which is expected to fail.

**Found by.** Not recorded. It was among the known issues, without a test or a cause.
