# A link below the top level that the spare lacked went unnoticed

**Symptom.** `/var/scratch` was a link to a disk on the first node, and a plain directory on the spare. The drain exited 0, and the rank's log under that name lost its earlier lines.

**Cause.** Only the links in `/`, and those on the way to the job's directories, were compared.

**Fix.** Those in `/mnt`, `/opt`, `/srv`, `/usr/local` and `/var` are compared too, and so is each link of root's or the user's that the search for roots meets. One that leads to a root with files of the user's, and differs, refuses the move. They are resolved once, in the first pass.

**Cost.** Such a refusal can concern a link that the job does not use.

**Test.** `returns/deeper-link-differs-on-spare` and `returns/deep-link-differs-on-spare`.

**Found by.** An independent tester (a model).

**Still open.** Other users' links are not compared, since they would refuse moves. The search looks at no links among the system's programs, and a job of root's has no search.
