# Input that another process kept replacing was not compared

**Symptom.** A rank had read a file that a process outside the job replaced all the time. A move succeeded, although the destination had an old one.

**Cause.** A file that changed between two looks was left out, since before the freeze the rank itself may have changed it. And a read left no note if the
file had lost its name just after the open.

**Fix.** In the freeze a changing file is left out only as a log is: if the rank has never read it. The note of a read takes the file's former path.

**Cost.** One more `readlink` when a process first reads a file of a file server.

**Test.** `tests/system/test_unseen_input.py -k replaces_all_the_time`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
