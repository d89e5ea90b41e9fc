# Fortran was told that an allocated window was created

**Symptom.** `MPI_WIN_CREATE_FLAVOR` of a window from `MPI_Win_allocate` read `MPI_WIN_FLAVOR_CREATE`.

**Cause.** ferry allocates the memory and has the library create the window. Only C's `MPI_Win_get_attr` was mended, and Fortran's
does not call it.

**Fix.** Fortran's calls are wrapped too.

**Cost.** None.

**Test.** `limits/fortran-window-flavor`.

**Found by.** The reviews of 0432b01.
