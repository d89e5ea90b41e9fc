# A chmod on the spare ended the job with 125

**Symptom.** The user had a settings file outside the roots on both nodes. A `chmod` of the spare's made ferry say that the job had written it.

**Cause.** Since a1ce13aa any new time of change counted.

**Fix.** None. 715f5800 tried this: A file does not count if it was last modified before the job, and was there before the arrival.
But a `cp -p` onto that file then stayed on the spare without a word (`returns/single-file-gets-old-contents`). That is worse, so it is undone.

**Cost.** None.

**Test.** `returns/bystander-changes-single-file`, an expected failure.

**Found by.** An independent tester (a model).
