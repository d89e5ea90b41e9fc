# A node that ran another job's `ferry run` "may lose power"

**Symptom.** Job b was started on a node of job a that was none of its own. The drain of a exited 0, and the shutdown's SIGTERM stopped b.

**Cause.** A contact file marked the launcher's host only among the job's own nodes.

**Fix.** The launcher writes its host's addresses beside the contact file. A node with one of them must stay on while an agent of that job answers.
At first it was enough that the job was not known to be over. The files of a job that had lost power then barred drains, as a tester of this fix found.

This needs one `$FERRY_HOME` for both jobs, and a node that is listed by an address of its own. [A later fix](machine-under-other-name.md) needs neither, and covers `ferry drain --here`.

**Cost.** One more file in `$FERRY_HOME/jobs` for a job with nodes on other hosts. The drain of such a node exits 1 without `--stay-on`, even after `--detach`.

**Test.** `control/launcher-of-other-job`, `control/dead-job-was-launched-there`.

**Found by.** A tester of the operator's tools.
