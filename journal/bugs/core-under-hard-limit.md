# After `ulimit -c 0` a core could hold the keys

**Symptom.** The agent's core limit was 0, which the kernel ignores where `core_pattern` names a program. That program would have got the agent's memory.

**Cause.** `ulimit -c 0` sets the hard limit too, so ferry could not set its limit to 1.

**Fix.** ferry then empties its `coredump_filter`, so a core has no memory. To make the agent not dumpable would hide the token for
`ferry drain --here` from its own user.

**Cost.** Under a hard limit of 0 the ranks inherit the empty filter, so such a program gets their cores without memory too. A core still has the registers.

**Test.** `security/core-under-hard-limit`. It reads the limit and the filter, since `core_pattern` is the whole machine's.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
