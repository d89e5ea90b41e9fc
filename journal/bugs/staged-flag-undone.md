# A move undid `chattr` on a staged file

**Symptom.** A rank set flags on a file that all nodes had alike, and changed nothing else. After a drain the flags were gone.

**Cause.** `ioctl` left no note, so the destination's copy passed for equal.

**Fix.** A wrapper of `ioctl` notes the file as written before `FS_IOC_SETFLAGS` and `FS_IOC_FSSETXATTR`, as that of `chmod` does. So the file travels, with its flags.

**Cost.** Two comparisons for each `ioctl`. The file travels even if the call has changed nothing.

**Test.** `process/staged-flag-undone`.

**Found by.** The fixer of [the lost flags](silent-changes-to-files.md), by reading.
