# MPICH's eager threshold hung a strided message

**Symptom.** With `MPIR_CVAR_CH4_OFI_EAGER_THRESHOLD` set, a longer message from a strided buffer to a contiguous one hung the job. No move was needed.

**Cause.** Above the threshold MPICH uses a rendezvous of its own, here with remote writes, which the provider lacks. ferry turned the threshold off only under its name before MPICH 5.

**Fix.** It turns it off under both names.

**Cost.** A site's threshold has no effect. The channels have their own rendezvous.

**Test.** `mpi/mpich-eager-threshold-hangs`.

**Found by.** A tester of the MPI layer.
