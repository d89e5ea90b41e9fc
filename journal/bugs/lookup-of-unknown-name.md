# MPI_Lookup_name stopped the job under MPICH and Intel MPI

**Symptom.** A program that only asked whether a service exists was stopped for using dynamic processes. Under `mpiexec` the call
returns `MPI_ERR_NAME`.

**Cause.** ferry refused every PMI command that it did not know.

**Fix.** The lookup finds nothing. That is true, since `MPI_Publish_name` is still refused.

**Cost.** None.

**Test.** `test_the_lookup_of_an_unknown_name_fails_and_the_job_goes_on`.

**Found by.** A tester of the MPI layer.
