# A standing agent that was restarted at once found its port taken

**Symptom.** `returns/detached-job-and-restarted-agent` failed once in a whole run: the new agent said "Address already in use".

**Cause.** Probably the killed agent's last thread still had the socket, after its process had seemed gone. That was not observed directly.

**Fix.** A standing agent tries its port for 3 s.

**Cost.** A second agent on one port fails 3 s later.

**Test.** `control/restarted-agent-finds-port-taken`.

**Found by.** A whole run of the tests.
