# A drain by name misses a waiting store

**Symptom.** `ferry drain NODE` says that the node may lose power, while an ended job's only copy waits in its tmpfs.

**Cause.** Only `--here` looked at the record of stores.

**Fix.** A drain by name looks too, where it asks for the needs of the user's other jobs.

**Cost.** A store on a disk keeps its node on as well, until `ferry recover`. A settled store does not count.

**Test.** `returns/drain-by-name-beside-waiting-store`.

**Found by.** An independent tester (a model).
