# A job in a container made its working directory under a bare mount point

**Symptom.** A spare that had not mounted the file server got an empty directory of that name on its own disk.

**Cause.** The command that enters the container [made the directory](apptainer-without-working-directory.md) on every node, wherever it lay.

**Fix.** It is not made if the launcher's host has it on a file server, or the node's fstab lists a mount above it that is missing.

**Cost.** A launcher on the file server itself sees a local disk, so it also looks in the table of the kernel's NFS server. The node's fstab covers servers of other kinds.

**Test.** `sites/container-on-unmounted-server`, `sites/container-launched-on-file-server`, `sites/container-launched-on-other-server`.

**Limit.** A server such as sshfs has no table. If the node's fstab does not list the mount either, the node looks like [a spare without staging](apptainer-without-working-directory.md), which needs the directory.

**Found by.** An independent tester (a model).
