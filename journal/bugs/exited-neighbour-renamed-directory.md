# A drain parted a rank from an empty directory that an exited neighbour had renamed

**Symptom.** The rank no longer found it, and the job exited 0.

**Cause.** [Such a directory counted](exited-neighbours-marker.md) only by its time of birth, which a rename keeps.

**Fix.** It also counts if its status has changed since the neighbour came, either later than its entries, or in a directory that has changed too.

**Cost.** None beyond the refusal, `exited-files`.

**Test.** `process/exited-neighbour-renamed-directory`, `process/exited-neighbour-used-renamed-directory`.

**Found by.** A tester of recent fixes.
