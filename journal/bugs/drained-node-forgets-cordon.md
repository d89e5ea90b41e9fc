# A drained node came back open after a long cut

**Symptom.** A drained node with a standing agent was off the network for three node timeouts. It then rejoined as a spare, and ranks spread onto
it.

**Cause.** The agent gave the job up, and took the root's next offer with no memory of its cordon.

**Fix.** The daemon remembers each job that it has given up while closed, and drains itself as it rejoins that job.

**Cost.** The history shows a second drain.

**Test.** `control/drained-node-forgets-cordon`.

**Found by.** The reviews of 0432b01.
