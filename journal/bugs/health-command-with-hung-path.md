# A hung file system stopped an agent's event loop, with no drain

**Symptom.** With a health command, a directory on `PATH` whose server was away made every node count as lost, and the job
stopped.

**Cause.** The event loop started the command, and searched `PATH` for `env`. It also waited for the command's end, and renamed
stale copies when a node's last rank exited.

**Fix.** Workers do all three, and the shell is `/bin/sh`. A test traces the agents through a drain, and fails if the loop or a
rank's tracer names a file on a disk.

**Cost.** One thread for each run of a health command.

**Test.** `control/health-command-with-hung-path`, `test_fault_matrix_hangs.py -k touch`.

**Found by.** The reviews of 0432b01.
