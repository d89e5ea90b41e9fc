# The output of an exited rank's static first program was missed

**Symptom.** The drain said that the node may lose power, although it had the only copy.

**Cause.** The keeper noted that the program was static, but neither its directory nor its arguments.

**Fix.** It starts such a program through `env`, in which the preloaded library notes both. That is not done without `/usr/bin/env`, or for a name with a `=`.

**Cost.** One more exec for such a rank.

**Test.** `process/static-first-output`.
`process/static-first-output-without-env` failed until the end below.

**Ended.** The walk finds the output, so no program is started through `env` any more: [the node moves whole](../store-in-a-move.md). What is said above of notes and comparisons describes the code before that.

**Found by.** A tester of recent fixes.
