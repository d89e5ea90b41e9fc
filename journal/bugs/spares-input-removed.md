# A moved rank's `rm -rf` deleted the spare's input

**Symptom.** With `--same-everywhere case/input`, `rm -rf case` removed the spare's input, and failed with `EBUSY`. The first node kept its own.

**Cause.** The rank sees the spare's real directory through a mount.

**Fix.** The spare [only lends it](../lent-input.md). That page also says what is not covered.

**Cost.** See that page.

**Test.** `home/same-everywhere-cleaned-up`, `home/same-everywhere-cleared-between-drains`, `home/same-everywhere-consumed`.

**Found by.** An independent tester (a model).
