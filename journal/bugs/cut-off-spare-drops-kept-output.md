# A spare that was cut off made all nodes drop their output

**Symptom.** The launcher was killed after the job had ended. A spare was later cut off for 11 s, and then every node dropped what no launcher had taken.

**Cause.** The spare left, and its standing agent remembered that a launcher had been attached after the end. The root took that for a dismissal.

**Fix.** Only a launcher that has had the final ending counts as proof. A part with output never takes itself for left behind.

**Cost.** None.

**Test.** `control/cut-off-spare-drops-kept-output`.

**Found by.** An independent tester (a model).
