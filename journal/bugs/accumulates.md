# An accumulate on a renamed datatype or a 16-bit real ended the job

**Symptom.** Both gave an MPI error, where the libraries give the sum.

**Cause.** ferry knows a predefined datatype by its name, which a program may change. It had no reduction for reals of 2 bytes.

**Fix.** A wrapper of `MPI_Type_set_name` looks the datatype up before it is renamed. `_Float16` has its reductions.

**Cost.** None.

**Test.** `limits/accumulate-renamed-type` and `limits/accumulate-16-bit-reals`.

**Found by.** The reviews of 0432b01.
