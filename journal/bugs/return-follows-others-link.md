# The return wrote wherever another user pointed it

**Symptom.** A job worked in a directory whose parent another user owned. After a drain she replaced that directory on the first node, and the job still ended with 0.

- With a link in place of root's working directory, the return made her file in a directory of root's with mode 700.
- With a link to a colleague's `~/.ssh`, it made `authorized_keys` there, with her contents.
- With an open directory of her own in place of a private one, it gave her the job's input and results.

**Cause.** Only the paths below a root were opened without links. The root itself was opened by its path, and a directory with another identity passed for a disk that had been emptied.

A search for the same mistake found three more, of which the first was then shown on the released code.

- A store lies in its root, and about fifty calls reached it by its path. On the spare she could put her own store there, whose `tree` was a link. The return then brought her the files of a directory that was closed to her.
- Each step of a return was checked without links, and then made with `renameat`, `linkat`, `mkdirat` or `unlinkat` on a path of several names. A link that came in between was followed.
- A root that was missing was made with the mode 755, whatever it had had.

**Fix.** [One function](../guarded-paths.md) opens such paths a name at a time, and all these calls go through it. A directory that may have been replaced must have the old owner and let in nobody more. The process that mounts a store checks that it has taken the directory which the agent has found.

**Cost.** Two system calls for each name of a path. A link is no longer followed below a directory that others may write without the sticky bit, even the user's own. That shows only on a node which has a link where the first node had a directory.

**Tests.** `dying/return-follows-users-link`, `dying/return-follows-colleagues-link`, `dying/return-fills-colleagues-directory`, `dying/store-is-swapped-on-spare`, and the unit tests `GuardedPath`.

**Found by.** An independent tester (a model), and the rest by reading.

## The privileged keeper

The privileged keeper mounted a store by its path, with no comparison. [That is mended too](keeper-mounts-store-by-path.md).

## A store that is held open

The agent now holds an exposed store by a descriptor. After a swap on the spare the job's own files therefore come home, and `dying/store-is-swapped-on-spare` checks them. The status is 0, or, mostly under load, 125 with the name of a file in the renamed store, which is taken for stray output. That case then showed that the final removal went by name, and so emptied what the other user had put there. It now leaves a name alone that is not the held store's.
