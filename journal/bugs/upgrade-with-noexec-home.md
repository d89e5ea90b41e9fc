# With a noexec home, no rank moved once ferry had been installed again

**Symptom.** "cannot run $FERRY_HOME/releases/.../ferry-keeper: Permission denied".

**Cause.** After an upgrade an agent runs the keeper from [the kept copy](../kept-releases.md).

**Fix.** An agent holds its installation's keeper open, and runs that if the copy cannot be run.

**Cost.** One descriptor. A new release's commands and library still cannot switch to such a copy. Use `ferry drain --here`, or install beside the old release.

**Test.** `sites/upgrade-with-noexec-home`.

**Found by.** An independent tester (a model).
