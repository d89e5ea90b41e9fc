# A spare without the file server's mount was accepted

**Symptom.** The rank's synced result landed below the bare mount point, with status 0. It took a stray file there, or a type such as sshfs.

**Cause.** Any directory with entries was taken for the server's own, and the list of network types lacked some.

**Fix.** A plain directory counts only for NFS, and only on a host that runs the NFS server. A link to a mount counts. Nine more types are listed. Taking every FUSE mount for a server would refuse drains for lxcfs, gvfs and containers' images.

What remains: an NFS server's stray file below another server's mount point. Proof would need a call to a server that the job has not used, which may hang.

**Cost.** A move onto the server of any other file system needs `--accept mounts`, or a bind mount there.

**Test.** `home/spare-lacks-unused-mount`, `Mounts.AnEmptyMountPointRefusesAndTheServersOwnDirectoryDoesNot`.

**Found by.** An independent tester (a model).
