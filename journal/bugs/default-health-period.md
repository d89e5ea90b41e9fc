# With the default options, a health command's drain could be late

**Symptom.** A node whose copy took 80 to 85% of a notice of 30 s could miss it.

**Cause.** The command ran every 5 s, and the drain needs a second of its own. That is a fifth of the notice.

**Fix.** It runs every 2 s. A period that follows `--notice` would not do, since the command may announce a shorter time.

**Cost.** A health command runs 2.5 times as often. `--health-period 5` gives the old pace.

**Test.** A `static_assert` beside the two defaults.

**Found by.** A reader of the code (a model).
