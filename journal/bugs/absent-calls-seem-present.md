# Calls that the MPI library lacks seemed to exist

**Symptom.** PyPI's mpi4py died of SIGSEGV in `Request.Get_status_all` under Open MPI, with no move. Under `mpirun` it raises NotImplementedError.

**Cause.** libferry.so wraps calls of MPI 4. A program that tested a weak symbol found the wrapper, which called a null pointer.

**Fix.** As the library is loaded, and again in `MPI_Init`, ferry hides those wrappers from the loader and clears the weak references to them. An IFUNC would run before libferry.so is relocated, and an error code gives the program no fallback.

**Cost.** A few private pages in each rank.

**Test.** `mpi/mpi4-names-crash`.

**Found by.** A tester of the MPI layer.
