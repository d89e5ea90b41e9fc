# NO DRAIN: a rank runs a serial tool without MPI, which asks dlsym whether it has MPI_Init.
# Rule: the tool finds none and runs, as under mpirun.
build helper-with-stub-mpi.c
cc -w -D_GNU_SOURCE -o tool -xc - <<<'#include <dlfcn.h>
  int main(void) { puts(dlsym(RTLD_DEFAULT, "MPI_Init") ? "parallel" : "solved"); }'
launch 2 -n 2 ./program
must_be_right solved solved
