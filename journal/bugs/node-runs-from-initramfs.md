# Files on a node's initramfs did not travel

**Symptom.** On a stateless node a rank appended to `/tmp/history`. After a drain that succeeded, the file was gone.

**Cause.** The mount's type is `rootfs`, which was not among the local ones.

**Fix.** It is now.

**Cost.** None.

**Test.** `sites/node-runs-from-initramfs`, which needs a kernel and busybox in `GUEST_ROOT`.

**Found by.** An independent tester (a model).
