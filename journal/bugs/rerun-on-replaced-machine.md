# A job begins on a replaced machine with outdated files

**Symptom.** A drained first node is replaced, and the job is killed. The same launch line then reads an old restart file on the old machine, with status 0.

**Cause.** The check knew only the present machine of each place.

**Fix.** It also compares the new job's hosts with the first node that each store names.

**Cost.** Once the files have gone to the successor, nothing bars the old machine.

**Test.** `returns/rerun-on-replaced-machine`.

**Found by.** An independent tester (a model).

**Since then.** The old machine is barred for as long as its disk has the [seal](../seals.md) (`returns/rerun-on-machine-with-successor`). A disk that had failed at the drain has none, so the oldest file that the job has changed serves too (`returns/rerun-on-replaced-machine-without-seal`). If the job has only added files, the oldest file that left shows that the disk is the old one (`returns/rerun-on-replaced-machine-that-lacks-output`).
