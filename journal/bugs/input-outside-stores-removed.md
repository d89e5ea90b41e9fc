# A moved rank deleted a spare's input that was a whole root or a mount

**Symptom.** After `rm -r input/*` by a moved rank, the spare had lost its `--same-everywhere` input for good.

**Cause.** A removal is [a rename into the store](../lent-input.md), and that input has no store on its mount.

**Fix.** Such input [is now read-only from the launch](../read-only-input.md), so nothing is lent, and no move changes what a call does.

**Before that.** The first removal makes an annex there, `.ferry-store-ID.annex`, which gives its files back when the store does. A host that sees the first node's own directory lends nothing, so each move carries that directory's identity.
If the annex cannot be made, as on a full disk, the file is removed as before: to fail would end the job.

A static program's removal is still open, and these ways out were only reasoned about. A backup by hard links makes `gzip` refuse the files. A seccomp filter would bar the next move. A read-only mount ends the job.

**Cost.** Such a removal frees no room until the group leaves. The plan of a move has a new field.

**Test.** `home/same-everywhere-is-read-only`, its variants, and `home/undeclared-input-can-be-changed`.

**Found by.** The author of the loans (a model).
