# A program's cache refused a drain onto a fresh spare

**Symptom.** A rank used a file in `~/.cache/APP` on its node's own disk. A drain was refused because the spare lacked that file, or any other that earlier runs had left there.

**Cause.** The use of a file made its whole directory count, and input that the destination lacks does not travel.

**Fix.** Below `.cache` only the names that the rank has looked up count, unless it lists the directory or works in it. A file that it has read there travels if the destination lacks it,
as input that was opened for update does.

**Cost.** Up to 256 such files and 256 MiB are copied in the freeze. One that differs at the destination, or that the rank has only looked up, still refuses the move.

**Test.** `tests/system/test_local_directories.py -k in_a_cache`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
