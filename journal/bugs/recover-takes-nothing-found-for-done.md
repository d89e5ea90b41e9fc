# `ferry recover` exited 0 beside outdated files, and erased the record

**Symptom.** It printed "no node holds files" when the store was locked by another agent, when its disk gave EIO or was not mounted, and when an epilog had taken it. Every later run found no record.

**Cause.** The record named nodes, not stores. A search skipped what it could not lock or list, and an empty answer closed the record.

**Fix.** [Records list stores](../store-receipts.md). Each is looked up by its path, and stays owed until it has a receipt or `--gone` names its holder. A store on a read-only disk can be locked and read. A store that an epilog of root's has taken is still lost, but that is now said.

**Cost.** A true loss needs `--gone` once.

**Test.** `returns/recover-after-cut`, `recover-interrupted-and-repeated`, `recover-while-disk-fails`, `recover-before-disk-is-mounted`, `store-taken-by-epilog`, `recover-from-read-only-disk`, `recover-while-job-waits-for-attach`.

**Found by.** An independent tester (a model).
