# A node that had all its files back was refused while the old spare was off

**Symptom.** With a `$FERRY_HOME` on each host, a job ended well with no launcher. The spare was switched off, and the next `ferry run` said that the first node had not got its files back.

**Cause.** Since d48be0ad the launch asks the first node. Its log had the departure, but only the holder logged a receipt.

**Fix.** A holder names the ranks when it brings a whole copy. A first node with its own records that takes all of it, with no conflict and no risk, logs their copies as given up. `obsolete` was rejected, since that stage has stores removed.
That alone left a wait of 11 s, in the call that asks the spare whether the job runs. So the launch first asks those of its own nodes that have lost the job's agent, and a receipt there shows that the job has ended.

**Cost.** A field in a message. Without a receipt such a node is asked twice, and at each launch while the job runs. No receipt is logged for a copy that goes home root by root.

**Test.** `returns/spare-off-after-unwatched-return`.

**Found by.** An independent tester (a model).
