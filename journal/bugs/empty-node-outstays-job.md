# A node without ranks that slept through the job's end stayed for a day

**Symptom.** In the tree's random faults, a paused spare woke after the job had been stopped for a silent host, and did not leave.

**Cause.** It found one host's agent dead, ended the job, and waited for a launcher. It would have left only if all other agents were known to be dead.

**Fix.** A part of the job that accounts for no rank leaves when it stops searching for the others.

**Cost.** If only such a node is left, `ferry attach` can get the job's status from it for about the node timeout, and not for a day.

**Test.** `TreeInAStorm.StillNamesALostHost`.

**Found by.** That test, after a change to the search had shifted its random draws. Before, it failed at seeds 124 and 137, beyond the 100 that it runs.
