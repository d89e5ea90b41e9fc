# `--dry-run` of several nodes missed a clash between their ranks

**Symptom.** Ranks on two nodes each had a local file of the same name. The dry run of both nodes exited 0. The drain moved one rank to the
spare, refused the other, and exited 1. The job was not harmed.

**Cause.** A dry run assumed only the slots and the memory of [the moves planned before](dry-run-of-two-nodes.md). The spare compared each rank's
directories with what it had then.

**Fix.** A planned move also says where its rank works on local disks. The destination counts such a rank among its own.

**Cost.** New fields in a dry run's orders and answers, and in the manifest.

**Test.** `limits/dry-run-of-two-arrivals`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
