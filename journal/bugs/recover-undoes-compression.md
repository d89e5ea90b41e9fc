# `ferry recover` undid the script's compression

**Symptom.** On a well-filled disk the job ended with 0 and kept its store. `ferry recover` then exited 1, and with more room it brought the uncompressed files back.

**Cause.** The store was kept for want of room for `removed.ferry-ID`, and the list of copies was removed all the same. To a new agent the files were then lost ones.

**Fix.** The list says which copies the script has used up, and that part stays as long as the store does. A version that the script has removed keeps no store.

**Cost.** The first node looks at its copies every one to five seconds.

**Tests.** `files/recover-brings-compressed-output-back`, `files/histories-with-a-reboot`.

**Found by.** An independent tester (a model).
