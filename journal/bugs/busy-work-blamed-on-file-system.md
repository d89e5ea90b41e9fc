# A file system was blamed for work that was only busy

**Symptom.** After a failed move, the next could be refused with "a file system has not answered; check its disk or file server", although none hung.

**Cause.** The work of a failed move is abandoned after a second, whether it is blocked or not, and there was one text for both.

**Fix.** Work that is in no blocked call gets a text of its own.

**Cost.** None.

**Test.** `FileWorkerTest.BlamesNoFileSystemForWorkThatIsOnlyBusy`.

**Found by.** A review, by reading.
