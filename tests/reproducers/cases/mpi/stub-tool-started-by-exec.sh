# NO DRAIN: a wrapper runs the model, and then becomes a serial tool that is linked to a stub of MPI.
# Rule: the tool runs, as under mpirun.
mpicc.openmpi -o model -xc - <<<'#include <mpi.h>
  int main(void) { MPI_Init(0, 0); return MPI_Finalize(); }'
cc -shared -fPIC -o libstub.so -xc - <<<'int MPI_Init(int* c, char*** v) { return 0; } int MPI_Finalize(void) { return 0; }'
cc -o tool -xc - -xnone "$PWD/libstub.so" <<<'int MPI_Init(int*, char***), MPI_Finalize(void), puts(const char*);
  int main(void) { MPI_Init(0, 0); puts("plotted"); return MPI_Finalize(); }'
launch 2 -n 2 sh -c './model && exec ./tool'
must_be_right plotted plotted
