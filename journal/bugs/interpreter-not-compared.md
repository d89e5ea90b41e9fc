# A helper's interpreter and libraries were not compared

**Symptom.** A rank had run a script whose interpreter, or a program whose library, was on the node's own disk. A move succeeded although the destination had another.

**Cause.** The kernel and the loader open those by calls that no wrapper sees, and they were no longer mapped at the time of the move.

**Fix.** Each program that a rank starts notes its own file and its libraries. Those of `dlopen` [followed later](library-found-by-search.md).

**Cost.** A few system calls for each library outside the system's directories, when a program starts; not measured.

**Test.** `tests/system/test_unseen_input.py -k 'interpreter or library'`.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
