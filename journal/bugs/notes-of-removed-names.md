# A rank that used ever new names in `/tmp` could never move again

**Symptom.** After 140,000 lookups of different names, or 70,000 files made and removed, every move was refused for an overflow of notes.
No `--accept` helped.

**Cause.** Outside its trees each name that a rank had looked up or removed kept a note for good.

**Fix.** Once a quarter of the notes is used, a directory that gets further names becomes a tree. No name is forgotten.

**Cost.** That directory is then compared as a whole, so the user's other files in it need `--accept local-files`.

**Test.** `process/notes-of-removed-names`, and `tests/system/test_local_directories.py -k ever_new`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
