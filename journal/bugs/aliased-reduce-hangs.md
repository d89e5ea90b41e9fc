# A reduction with one buffer for both sides hung

**Symptom.** Under Intel MPI with `I_MPI_COMPATIBILITY=4`, a short `MPI_Reduce` whose root gave one buffer twice hung after 64 steps.

**Cause.** ferry took that for a mistake and passed the call to the library, but only at the root. The other ranks counted the call, and later carried it out themselves.

**Fix.** At the first such call, a rank asks the library by a reduction on a communicator of its own. If the library takes it, the call counts as one in place. To read the variable instead would have missed the other settings and builds that turn the check off. At first the answer served for all reductions, but MPICH takes such an `MPI_Reduce` and refuses such an `MPI_Allreduce`, as `manners.c` showed.

A short maximum in which one rank says `MPI_UNSIGNED` and the others `MPI_INT` still hangs. MPI forbids it, and no rank can see it without leaving every such maximum to the library.

**Cost.** None for other programs.

**Test.** `messages/aliased-reduce-hangs`.

**Found by.** An independent tester (a model).
