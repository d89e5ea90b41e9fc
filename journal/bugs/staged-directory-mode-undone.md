# A move undid `chmod` of a staged directory

**Symptom.** A rank made a directory private that all nodes had. After a drain it was open to all again.

**Cause.** A directory that the destination has already is left as it is.

**Fix.** The wrappers of `chmod` and `chown` note the directory. The move is refused with `attributes` if the destination's own has another mode, owner or group. The notes of neighbours count too, running or exited, on the disks that the rank uses, and a directory that another arrival has just made does not.

A first attempt gave the destination's directory the same mode. That took the right to write from a rank which lived there, and opened a spare's private directory to other users, so it was undone.

**Still open,** with no fix tried: a change of such a directory's ACL, attributes or flags (`process/staged-directory-flag-undone`). So is a mode that the wrappers do not see under that name: from `cp -a`, before a rename, or from a new `mkdir`
(`process/staged-directory-mode-by-cp`, `process/staged-directory-mode-under-other-name`, `process/staged-directory-remade`).

**Cost.** A job that changes those rights, as by unpacking an archive over a local directory, needs the same rights at the destination, or `--accept attributes`. That holds even if it has put them back (`process/restored-mode-bars-drain`, expected to fail).

**Test.** `process/staged-directory-mode-undone`, `process/staged-directory-group-undone`, `process/staged-directory-mode-on-late-spare`, `process/same-chmod-on-every-node`, `process/neighbours-chmod`, `process/neighbours-chmod-bars-move`, `process/exited-neighbours-chmod-bars-drain`, `process/exited-neighbours-chmod`, `process/chmod-of-directory-that-spare-lacks`. `process/chmod-hits-resident` and `process/chmod-opens-spares-directory` fail with the first attempt.

**Ended.** Each directory travels with its mode, ACL, attributes and flags: [the node moves whole](../store-in-a-move.md). What is said above of notes and comparisons describes the code before that.

**Found by.** A review of the manual. Testers of both attempts found their faults and gaps.
