# Output to /dev/stdout was lost after a move

**Symptom.** A Fortran program opened `/dev/stdout` with the default action. After a drain its lines vanished, with status 0, and beyond 64 KiB it hung. `/dev/stdin` was hit alike.

**Cause.** gfortran opens for reading and writing. ferry knew the rank's pipes only in their first mode, so it took the new descriptor for the other end of a private pipe.

**Fix.** Any descriptor of one of those pipes counts as that pipe, and is opened anew in its own mode at the destination.

**Cost.** None.

**Test.** `process/fortran-dev-stdout`, `process/stdin-opened-for-update`.

**Found by.** A tester of programs and their input and output.
