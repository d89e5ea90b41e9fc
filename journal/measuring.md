# Measuring fairly

All figures here come from a machine that was busy with other work. They shaped the method and are
not results.

## What to compare with

The first run had ferry moving 1 MiB messages within a node 3.7 times faster than `mpirun`: 12.2
against 3.3 GB/s. That was too good. Open MPI's default is a single copy by `process_vm_readv`, and
on this kernel that took 1.84 ms for 8 MiB where its two copies through shared memory took 0.78 ms. A
site that cared would have found that out. So each row now tries both and gives `mpirun` the faster,
and the 3.7 became 1.3. `--native` keeps the default, as a user's would.

## Which halos

With sizes from 1 to 130 KB and every octave as likely, eight ranks on two nodes took 3.7 ms for a
step of 26 messages on `mpirun`: 7,000 messages a second, not 40,000. The row measured the cap on the
link. With each octave half as likely as the one below, the step took 1.1 ms. Ocean models are like
that too: their small two-dimensional halos prevail by count.

## When the step rate is back

These were only reasoned about.

- The longest step alone would miss a pre-copy that slows the job, and slow steps after the resume.
- A fixed window after the command adds the noise of every quiet step in it.
- An undisturbed step time taken just before each drain would forgive what earlier drains left behind.

So the window ends at the first stretch that is within 5% of the step time before the job's first
drain, and drains after which there is none are counted in the table. The price is that a machine
whose load drifts spoils the figure: under a load of 100, steps after a drain took from 0.76 to 1.18
times the undisturbed mean, and the rate was "not back" in 2 drains of 12. Measure on a quiet machine.

## Cores

Namespaces share all cores, so `mpirun` would bind the first rank of every node to core 0. Each node
gets cores of its own by `taskset`, and within them no launcher binds. In the standing rows `bench/pin`
then gives each rank one core, as launchers do by default: left alone, the kernel at times kept two
of `mpirun`'s spinning ranks on one core of a busy machine, and a step of 0.6 ms took 16. Those rows
have seven rounds of 0.3 s, where they had three of 3 s. Connecting takes every contestant some 10 ms,
which would show in so short a run, so the first tenth of the steps is not counted.

## An idle machine is not a quiet one

On a virtual machine that ran nothing else, nine shams "lost" from -0.70 to 3.34 s, and the undisturbed step
of that workload was 0.23 to 0.51 s. The worst sham is nine times the margin in 1.05 T + 0.1 s. We kept the
definition, and [report](../docs/benchmarks.md) the shams and the stall beside it. Settling the main number
needs a host without other tenants.
