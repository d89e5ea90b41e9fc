# A chmod on the spare ended the job with 125

**Symptom.** The user had a settings file outside the roots on both nodes. A `chmod` of the spare's made ferry say that the job had written it.

**Cause.** Since a1ce13aa any new time of change counted.

**Fix.** A file does not count if it was last modified before the job, and was there before the arrival.

**Cost.** A `cp -p` of an old file onto it goes unnamed. Another program's write still gives 125.

**Test.** `returns/bystander-changes-single-file`.

**Found by.** An independent tester (a model).
