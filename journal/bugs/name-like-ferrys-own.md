# A file whose name began like ferry's own was lost

**Symptom.** A moved rank wrote `ferry-rank-1.out`. The job exited 0, and the file never came home.

**Cause.** The walk skipped every name that began with `ferry-rank-`, `ferry-key-` or `.ferry-store-`.

**Fix.** A name counts as ferry's only with the 16 hexadecimal digits of an id. The same rule hides stores in a rank's listings.

**Cost.** None.

**Test.** `home/name-like-ferrys-own`, `home/names-like-stores-and-keys`.

**Found by.** An independent tester (a model).
