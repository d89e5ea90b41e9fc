# With an Open MPI linked by `-Bsymbolic-functions`, two handles of one file had one shared pointer

**Symptom.** A read through the second handle began where the first had written, and the job exited 0. Ubuntu links so by default.

**Cause.** ferry gives each handle a lock file of its own by wrapping the component's `open`. Such a library binds its own functions, and never called the wrapper.

**Fix.** Before the first `MPI_File_open`, ferry loads the component and replaces the function's address among its variables.

**Cost.** None measured. A library that hides the symbol altogether still goes round the wrapper, and then behaves as under `mpirun` on several nodes.

**Test.** `limits/open-mpi-linked-symbolic`, which makes the symbol of a copy of the component bind locally.

**Found by.** Not recorded. It turned up while other bugs were being fixed and checked.
