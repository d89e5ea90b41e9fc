# Under `ulimit -v`, a drain failed or aborted its agent

**Symptom.** With a limit of 2 to 4 GiB, a node with 32 ranks of 10 MB could not be drained. At times an agent aborted with `std::bad_alloc`, which ended the job.

**Cause.** A move takes several threads for each rank. Each reserved a stack of 8 MiB, and most an arena of 64 MiB, so an agent had 1.2 GB of address space after it had moved two ranks.

**Fix.** Under such a limit an agent has two arenas, and stacks of 2 MiB. Stacks of 512 KiB were tried first, and the agent died in its first freeze.

**Cost.** The threads of such an agent share the locks of `malloc`. That was not timed.

**Tests.** `core/address-limit-bars-drain` and `core/drain-under-address-limit-kills-agent`.

**Found by.** An independent tester (a model).

## What is left

Under a tighter limit, or with more ranks, the address space can still run out. That [costs only the drain](drain-without-address-space.md).
