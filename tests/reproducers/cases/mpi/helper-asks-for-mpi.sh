# NO DRAIN: a serial tool without MPI asks by a weak symbol whether it has MPI_Init. A wrapper runs it before the model.
# Rule: the tool finds none and runs, as under mpirun.
build helper-with-stub-mpi.c
cc -w -o tool -xc - <<<'int MPI_Init(int*, char***) __attribute__((weak));
  int main(int c, char** v) { if (MPI_Init) MPI_Init(&c, &v); puts("solved"); }'
launch 2 -n 2 sh -c './tool >/dev/null; ./program'
must_be_right solved solved
