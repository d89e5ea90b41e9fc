# A drain takes away a scratch directory that is empty at that moment

**Symptom.** An ordinary user's rank made and removed a file in its scratch directory in each step. The spare lacked that directory, and only root could make it. The drain succeeded, and the next write failed with `ENOENT`.

**Cause.** A root with no file counted as unused, whatever had happened in its top directory. A destination passes over such a root if it cannot write it.

**Fix.** The root gets a store [outside its root](../stores-outside-roots.md), and the ranks see it in a cover. A process does not see a mount on `/`, so that cover becomes the root by `pivot_root`. Where no cover is possible, a root that the job uses refuses the move. It counts as used once a name has come or gone at its top since the ranks began to see it. A directory that all may write is exempt, and so is a change that the arrival of a store explains.

**Cost.** Without a cover, a root that the ranks first use after the move still vanishes. Nothing tells it from one that they never use.

**A cover without a listing.** Commit fc17977a covers a directory that cannot be listed with the root alone, and the next commit removes that. The rank's first write then succeeded (`returns/first-write-behind-unlistable-directory`).
But the spare's other entries vanished, so a job that never uses the root lost its tables (`returns/unused-root-behind-unlistable-directory`), which it reads without that cover. Both cases failed for it. A cover with the names that variables give was not tried.

**Test.** `returns/empty-root-vanishes`, `returns/empty-root-used-on-a-spare`, `returns/untouched-root-that-spare-lacks`, `returns/unused-top-directory-that-spare-lacks` and `sites/empty-scratch-vanishes`.

**Found by.** An independent tester (a model).

## An overlay in place of a listing

An overlay needs no listing, since it looks each name up in its layers. It was tried by hand in a user namespace, with the way to the root above the spare's directory of mode 711. The tables could be read, and the write in the root succeeded.
But the tables had another device number, a socket in that directory refused connections, and the kernel refused the overlay when a mount lay below it. Those would harm jobs that never use the root, so it was not built.
