# Under Apptainer, no rank moved after an upgrade of ferry

**Symptom.** "ferry-keeper ended before it started the process".

**Cause.** An agent told an upgrade by its own program. In a container that file is a mount of its own and stays, while the directory with the keeper shows the new release.

**Fix.** A replaced keeper counts as an upgrade too.

**Cost.** One more `stat` for each look at the installation.

**Test.** `sites/upgrade-under-apptainer`, which needs Apptainer.

**Found by.** An independent tester (a model).
