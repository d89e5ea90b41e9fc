# Another user's relay hid its owner by closing, and a rank got a forged message

**Symptom.** A relay on the agent's host sent a link's hello and made-up frames, and closed its socket at once. The rank read
those frames.

**Cause.** The kernel lists a closed socket as root's, or not at all, so the check of the relay's owner passed.

**Fix.** After that check, the agent drops a relayed call whose other end is closed. A true caller waits for its answer. The
relay's user cannot be named then, so the agent only logs the call.

**Cost.** A second reading of the kernel's table for each link through NAT or a forwarder.

**Test.** `security/relay-that-closes-at-once`. The relay must win a race, so without the fix only some runs fail.

**Found by.** A tester of the control plane.
