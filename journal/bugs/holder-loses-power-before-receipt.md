# A second delivery was older than the first

**Symptom.** A holder lost power after its files had gone home, and before the receipt. `ferry recover` brought a removed lock file back, and called a shortened log the job's.

**Cause.** The store was sent from the page cache, so the holder's disk had less than the first node.

**Fix.** The holder syncs the file system of each changed root before it sends anything. A mark on the first node was rejected on paper: it would not cover a delivery that was cut short, and would need a `$FERRY_HOME` that works.

**Cost.** The return waits until the holder has written out what is dirty on those file systems. If that fails, or stalls for 15 s, the files are sent all the same.

**Test.** `returns/holder-loses-power-before-receipt`.

**Found by.** An independent tester (a model).
