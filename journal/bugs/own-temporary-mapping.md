# A rank that had mapped and removed its own temporary file could not move

**Symptom.** An ordinary user's drain was refused with "somebody else has removed".

**Cause.** The removal of a temporary name left no mark, so [the check of read mappings](read-mapping-directory-removed.md) blamed a stranger.

**Fix.** It leaves a mark on the directory, which only that check reads.

**Cost.** One note for each such directory. A stranger's removal there goes unseen, as beside any other removal of the rank's.

**Test.** `process/own-temporary-mapping`, `process/own-temporary-file-mapped`.

**Found by.** A tester of recent fixes.
