# The drain of a node that serves a plain directory was refused

**Symptom.** A head node exported a directory of its system disk. Its drain was refused for a file that root's job had written there, or for a colleague's directory with the mode 711.

**Cause.** Since 42f25a09 such a directory counts as local. Only its roots were tried as served, and only after the search.

**Fix.** The destination's whole mount counts as served once the source sees a trial store in it. A refusal of the search waits for that trial.

**Cost.** A trial store in each such mount. A read-only export still needs `--same-everywhere`.

**Test.** `returns/roots-job-leaves-file-server`, `returns/colleagues-home-on-file-server`.

**Found by.** An independent tester (a model).
