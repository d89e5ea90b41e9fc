# A script that moved its output away no longer freed the disk

**Symptom.** The script moved each finished file to a file server. Copies stopped after four files, and the rank got `ENOSPC` at the fourteenth.

**Cause.** Removed copies still counted as room in use, and no removal reached the store.

**Fix.** Only copies that are there count, so the copies go on. The store still fills, and that part is open.

## The attempt that failed

In bc0e6fa5 the holder removed a file from the store when its disk ran short, if the script had taken that very version away under the same agent. It compared the digest, renamed the file out of the ranks' sight, and looked at it again there. The case passed.
A second reader (a model) then lost data with status 0 in three ways, within ten minutes.

| History | Loss | Case |
|---|---|---|
| The node's owner wipes the job's directory | All finished output, on both nodes | `files/wiped-first-node-empties-store` |
| The script packs a copy, and the node loses power before the archive is synced | That file | `files/packed-copy-dies-with-drained-node` |
| The script renames a copy for a moment | The rank lacks its checkpoint | `files/returned-copy-is-lost-to-rank` |

The wrong guess was that a removal which would have happened without ferry is safe to repeat. But ferry has said that the node may be wiped or switched off, and a missing name does not show where the contents went. A move to a file server and a wipe of one file leave the same traces, so the removal is gone again.

**Tests.** `files/offloaded-output-fills-disks` is expected to fail. The three cases above pass.

**Found by.** An independent tester (a model).

## Why no other evidence will do

A move to a file server reads the copy and then removes it, and a wipe does not read it. The copy's time of access could show that. But a script that copies each file to a second local directory reads it too, and the node's owner may wipe both a moment later.
The first node sees the same reads and the same removals in both histories. In one the store may drop its file, and in the other that file is the last. Only the place to which the script has written tells them apart, and [nothing names a writer](../ties.md#nobody-can-tell-who-wrote).
So no file may leave the store. What remains is to give the store more room, on another disk or a file server, which was not tried.
