# A site file refuses `mca = NAME VALUE`

**Symptom.** Every launch ended with the advice to write just that.

**Cause.** A value in a file was one word, so only `NAME=VALUE` gave an option its two values.

**Fix.** For such an option, the first blank parts the two as well.

**Cost.** None.

**Test.** `reports/site-file-refuses-parameter`.

**Found by.** An independent tester (a model).
