# A silent node's files got their names under another job, and a cleaner took their store

**Symptom.** Another job ran on the spare, in a directory of the same path and with an equal input file. A silent first node's files got their names there all the same. systemd-tmpfiles then took files of the store, and `ferry recover` exited 1: "another agent still holds the job's copy".

**Cause.** 543a91c3 let a file with equal contents count as no clash. That was meant for a successor, but the holder of a store asks the same function. So the store was settled and not deferred, and only a deferred one is guarded against cleaners. A store that has just lost its lock looks like one that is being made, and so busy.

The first guess was 2f92d85e, which drops a holder's old outcome for a silent node. But the agent that answered was a new one, and the launcher had already said that the files had their names.

**Fix.** On the holder, any name in use defers the store again. A successor still takes files beside equal ones.

**Cost.** As before 543a91c3, the files of a gone node wait for `ferry recover` while another job runs on their holder and one of their names is in use.

**Test.** `late/tmpfiles-takes-deferred-store`; `returns/successor-runs-unrelated-job` for the successor.

**Found by.** The project's tests.
