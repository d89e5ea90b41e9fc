# An outdated node took ranks under another name

**Symptom.** A plain `ferry run` on that node, or one that listed it by its name and not its address, read the old restart file.

**Cause.** The guard compared names as they were typed.

**Fix.** It also compares addresses, and knows the launcher's own host. A second address of the machine, on another network, still passes.

**Cost.** A look-up of the new job's hosts, if any job is on record.

**Test.** `returns/rerun-on-the-outdated-node-itself`, `sites/outdated-node-under-another-name`.

**Found by.** An independent tester (a model).
