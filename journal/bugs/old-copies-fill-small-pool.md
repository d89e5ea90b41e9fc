# Hidden copies piled up until no drain found room

**Symptom.** Each return to a machine left one more `.ferry-store-old-ID`.

**Cause.** Nothing removed one.

**Fix.** A script's later stay replaces the directory of its earlier one.

**Cost.** Only the last stay's outdated files can be looked up.

**Test.** `user/old-copies-fill-small-pool`.

**Found by.** An independent tester (a model).
