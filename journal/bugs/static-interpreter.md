# What a script with a static interpreter wrote was not synced

**Symptom.** A script that began with `#!/bin/busybox sh` wrote to the node's disk, and a drain exited 0 without syncing that.

**Cause.** [The check for static programs](static-helper-not-synced.md) looked only at ELF files.

**Fix.** It follows `#!`, as the kernel does.

**Cost.** One more read for each program that a rank starts.

**Test.** `process/static-interpreter`.

**Found by.** A tester of recent fixes.
