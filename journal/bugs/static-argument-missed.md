# A static program's output was missed in two kinds of argument

**Symptom.** The drain said that the node may lose power, although it had an exited rank's only result, in `T=300/result` or in a directory that an argument named.

**Cause.** [Only what followed an `=`](exited-static-output-elsewhere.md) was noted, and a directory only by its name.

**Fix.** The whole word is noted too, and a directory as listed.

**Cost.** Such a directory is compared as a tree.

**Test.** `process/static-output-with-equals-sign`, `process/static-output-in-named-directory`.

**Found by.** A tester of recent fixes.
