# Two guesses about removed files were made in silence

**Symptom.** On a spare, one job's removal dropped another job's output for good. Under a new agent, files that had been removed or renamed on purpose came back with no word.

**Cause.** Neither can be decided from the files.

**Fix.** The first is saved in `removed.ferry-ID`. In the second, a renamed file is found by its identity and does not come back, and ferry says that the others have.

**Cost.** A job may save a neighbour's old checkpoints.

**Test.** `Home.OutputThatAnotherJobHasRemovedIsSaved` and `Home.OutputThatTheNodeHasRenamedIsNeitherSavedNorRestored`.

**Found by.** A review (a model) of the documented limits.
