# `ferry recover --gone` renamed the spare's own input

**Symptom.** A moved rank had removed its `--same-everywhere` input. After the first node was given up, the spare's files were called `NAME.before-ferry-ID`.

**Cause.** They had [got their names back](../lent-input.md) during the job, so they looked like another job's duplicates.

**Fix.** A parcel names the declared paths that the group has removed, and only the first node loses files there. To go by the file's identity was tried first, and failed `Home.AnotherJobsStaleCopyGivesWayOnAForeignNode`.

**Cost.** A parcel has one more field.

**Test.** `returns/gone-node-takes-spares-input`.

**Found by.** An independent tester (a model).
