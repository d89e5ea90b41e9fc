# Input that a spare only lends

Release 0.3.0 worked this way. Declared input [is now read-only](read-only-input.md), and this code has gone.

## The problem

A moved rank sees the spare's own `--same-everywhere` directory through a mount. Its `rm -rf case` deleted the spare's input, failed on the mount point with `EBUSY`, and left the first node's input.
Under `mpirun` the first node's goes, and the spare is never touched.

## The options

| Option | Why not |
|---|---|
| A read-only mount, or an overlay | Both were [tried, and failed](bugs/private-copy-and-real-paths.md) |
| Hard links to the spare's files, in place of the mount | It needs no wrapper, and would allow `cp -al`. But every move would walk the very trees that are declared because they are huge, and no rank would see a file that is renewed there. Only reasoned about |
| Hard links as a backup, to restore what is missing at the end | It cannot tell the ranks' removals from the user's. Only reasoned about |
| Carry a declared directory if it is small | Real input is large, and a small one may be a secret |
| **Let the owner service do the removal** | Chosen. Nothing changes for a program that removes no such file |

## How it works

The agent notes the id of each mount that shows such input. The wrappers of `unlink`, `unlinkat`, `rmdir` and `remove` hand a name on one of those mounts to the owner service, which is outside the ranks' mounts.
It renames a file that is older than the arrival into the store, and leaves a newer one to the rank. From there it may also remove the mount point.

The first node loses its files only if the declared directory has gone whole, and only those with equal contents. To send every removal home was the first idea.
But after `gunzip input/grid.gz` the new file stays on the spare, and the first node would have had neither.

## Cost

Every removal by a rank takes one more system call. In a moved rank that sees such input it takes three, and a call to the service within that input. Input that has been removed whole is read once on both nodes. None of this was timed.

## What is left

- A static program or a raw system call still removes the spare's file. So does a call that a move interrupts between its check and the removal.
- A declared directory that is a root, or a mount of its own, is not protected if its disk has no room for [an annex](bugs/input-outside-stores-removed.md). Nor is a mount below a declared directory.
- A rename within the input, or over one of its files, counts as a write, and changes the spare's.
- A removal [frees no room](bugs/removal-of-lent-input-differs.md).
- A rename or a hard link into it or out of it still fails with `EXDEV`. To let the service make the link [lost the spare's data](bugs/link-to-input-fails.md).
