# Under Apptainer, a node without the working directory took neither ranks nor files

**Symptom.** A drain onto an empty spare was refused with "Permission denied". A first node that had come back with an empty disk got no files, and the status was 125.

**Cause.** The runtime mounts the working directory only if it exists, and an agent in the container cannot make it.

**Fix.** The command that enters the container makes it first, if the launcher's host has it.

**Cost.** A spare is left with that directory, empty and private, even if no rank comes. A first node that lacks it gets an empty one too.

**Test.** `sites/apptainer-on-unstaged-spare` and `sites/apptainer-on-wiped-first-node`, which need Apptainer.

**Found by.** An independent tester (a model).
