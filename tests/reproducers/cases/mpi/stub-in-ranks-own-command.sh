# NO DRAIN: the ranks' own command is a serial tool that is linked to a stub of MPI.
# Rule: each rank runs it, as under mpirun.
cc -shared -fPIC -o libstub.so -xc - <<<'int MPI_Init(int* c, char*** v) { return 0; } int MPI_Finalize(void) { return 0; }'
cc -o tool -xc - -xnone "$PWD/libstub.so" <<<'int MPI_Init(int*, char***), MPI_Finalize(void), puts(const char*);
  int main(void) { MPI_Init(0, 0); puts("solved"); return MPI_Finalize(); }'
launch 2 -n 2 ./tool
must_be_right solved solved
