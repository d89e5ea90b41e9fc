# With `PrivateData=nodes`, Slurm's DRAIN was ignored in silence

**Symptom.** A node that Slurm wanted back kept its ranks, and ferry said nothing.

**Cause.** `sinfo` fails for an ordinary user there, and the watch dropped the error.

**Fix.** After three failures in a row the watch says so, and names `ferry drain --here`. The node is still not emptied: the site has forbidden this user to see its state.

**Cost.** One line for each outage of the controller.

**Test.** `control/node-states-are-private`.

**Found by.** An independent tester (a model).
