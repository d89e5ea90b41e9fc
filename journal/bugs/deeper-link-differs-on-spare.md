# A link below the top level that the spare lacked went unnoticed

**Symptom.** `/var/scratch` was a link to a disk on the first node, and a plain directory on the spare. The drain exited 0, and the rank's log under that name lost its earlier lines.

**Cause.** Only the links in `/`, and those on the way to the job's directories, were compared.

**Fix.** Those in `/mnt`, `/opt`, `/srv`, `/usr/local` and `/var` are compared too, and so is each link of root's or the user's that the search for roots meets. One that leads to a root with files of the user's, and differs, refuses the move. They are resolved once, in the first pass.
Any owner's link is compared if a variable or an argument names it, or a rank has opened a local file through it, or has changed into it. The library notes that, for root too. On a path that leads down from the working directory it leaves out the user's own links, which travel.
A new note of a link that travels does not cut a move short, since a script may enter thousands in turn (`returns/script-enters-linked-directories`).

**Cost.** Such a refusal can concern a link that the job does not use.

**Test.** `returns/deeper-link-differs-on-spare`, `returns/colleagues-link-differs-on-spare`, `returns/deep-link-differs-in-roots-job`, `returns/link-entered-by-chdir`, `returns/link-on-relative-path`, `returns/link-below-working-directory` and `returns/deep-link-differs-on-spare`.

**Found by.** An independent tester (a model).

**Limit.** Another link that the job first uses after the move looks like one that it never uses, and to compare all would let any user's link bar every drain. A use by a static program leaves no note either.
