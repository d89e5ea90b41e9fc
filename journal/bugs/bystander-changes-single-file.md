# A chmod on the spare ended the job with 125

**Symptom.** The user had a settings file outside the roots on both nodes. A `chmod` of the spare's made ferry say that the job had written it.

**Cause.** Since a1ce13aa any new time of change counted.

**Fix.** The file travels, in a store [outside its root](../stores-outside-roots.md), so the ranks have their own copy. 715f5800 had tried to judge by times, but a `cp -p` onto that file then stayed on the spare without a word (`returns/single-file-gets-old-contents`).

**Cost.** Such files take room and time in a drain.

**Test.** `returns/bystander-changes-single-file`.

**Found by.** An independent tester (a model).
