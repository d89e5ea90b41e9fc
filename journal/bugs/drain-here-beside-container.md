# `ferry drain --here` did not keep an agent in a container away

**Symptom.** Under ssh with `--agent-prefix bwrap`, a drained node rebooted, and `ferry drain --here` exited 0 there. The node returned and took a rank, and its loss of power ended the job.

**Cause.** The order is [a file in `/run/lock` or `/tmp`](drain-between-reboot-and-return.md). The new agent looked for it in the container, which had its own.

**Fix.** With a prefix, a line of shell looks for the file on the host, and starts the container only if there is none. ferry itself need not run outside.

**Cost.** Such a return runs `/bin/sh`, `sed`, `id` and `stat` on the node. The file's name is in two places.

**Test.** `control/drain-here-beside-container`.

**Found by.** A tester of the operator's tools.
