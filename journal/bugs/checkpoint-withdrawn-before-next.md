# The last checkpoint was withdrawn before the next had come

**Symptom.** The model wrote `restart.018` and removed `restart.009`. For the whole transfer the newest on the first node was `restart.000`.

**Cause.** A round removed first, and went by the names that the store had at that moment.

**Fix.** Removals come last, and go by the same look as the files. A copy stays while a finished file that was made after it has not come. At first a draft counted too, so a marker that the model had removed stayed beside a mix of two checkpoints. A second reader (a model) found that (`files/old-marker-vouches-for-mixed-files`).

**Cost.** The first node needs room for both versions for a moment.

**Tests.** `files/checkpoint-removed-before-next-arrives`.

**Found by.** An independent tester (a model).
