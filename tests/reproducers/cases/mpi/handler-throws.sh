# NO DRAIN: a C++ program's error handler throws, and the program catches that. CALL=put (default) or none.
# Rule: the job does what it does under mpirun.
mpicxx.openmpi -DOMPI_SKIP_MPICXX -O2 -o program ${MODULE:+-shared -fPIC} ${UNWINDER:+-Wl,--no-as-needed -l:$UNWINDER} -xc++ - <<<'#include <mpi.h>
#include <cstdio>
#include <stdexcept>
  void fail(MPI_Win*, int*, ...) { throw std::runtime_error("caught"); }
  int main(int, char** words) { int data = 0; MPI_Win window; MPI_Errhandler handler;
    MPI_Init(0, 0);
    MPI_Win_create(&data, 4, 4, MPI_INFO_NULL, MPI_COMM_WORLD, &window);
    MPI_Win_create_errhandler(fail, &handler); MPI_Win_set_errhandler(window, handler);
    MPI_Win_fence(0, window);
    try { if (*words[1] == 112) MPI_Put(&data, 1, MPI_INT, 77, 0, 1, MPI_INT, window); else fail(0, 0); }
    catch (std::exception& error) { std::puts(error.what()); }
    MPI_Win_fence(0, window); MPI_Win_free(&window);
    return MPI_Finalize(); }' || fail "set-up: the program does not build"
[[ -z ${MODULE:-} ]] || { mv program module.so && cc -w -o program -xc - <<<'#include <dlfcn.h>
  int main(int count, char** words) { return ((int (*)())dlsym(dlopen("./module.so", RTLD_NOW), "main"))(count, words); }'; } ||
  fail "set-up: the module's loader does not build"
launch 2 -n 2 ./program "${CALL:-put}"
must_be_right caught caught
