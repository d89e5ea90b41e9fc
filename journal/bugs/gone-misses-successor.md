# --gone and its advice missed a first node's successor

**Symptom.** A first node had been replaced, and its successor was lost. `ferry recover --gone SUCCESSOR` exited 0 and left the kept copy without names.
For a silent successor, ferry advised `--gone` with the old machine's name, which did nothing.

**Cause.** A store names the machine that its files have left. The holder compared that name with `--gone`, and the messages printed it.

**Fix.** `--gone` also covers the machines whose place that node has, unless one has had another place or may hold a store. The messages on settled files name the successor.
The one on a kept copy still names the old machine; either name works there.

**Cost.** None.

**Test.** `returns/gone-successor-gets-no-names` and `returns/advice-names-replaced-machine`.

**Found by.** An independent tester (a model).
