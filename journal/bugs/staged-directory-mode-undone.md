# A move undid `chmod` of a staged directory

**Symptom.** A rank made a directory private that all nodes had. After a drain it was open to all again.

**Cause.** A directory that the destination has already is left as it is.

**Fix.** The wrappers of `chmod` and `chown` note the directory. The move is refused with `attributes` if the destination's own has another mode, owner or group.

A first attempt gave the destination's directory the same mode. That took the right to write from a rank which lived there, and opened a spare's private directory to other users, so it was undone.

**Still open,** with no fix tried: a change of such a directory's ACL, attributes or flags (`process/staged-directory-flag-undone`).

**Cost.** A job that changes those rights, as by unpacking an archive over a local directory, needs the same rights at the destination, or `--accept attributes`.

**Test.** `process/staged-directory-mode-undone`, `process/staged-directory-group-undone`, `process/staged-directory-mode-on-late-spare`, `process/same-chmod-on-every-node`. `process/chmod-hits-resident` and `process/chmod-opens-spares-directory` fail with the first attempt.

**Found by.** A review of the manual. A tester of the first attempt found its faults.
