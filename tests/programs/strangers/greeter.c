// Needs no header, so it links to any MPI.
#include <stdio.h>

int MPI_Init(int* argc, char*** argv);
int MPI_Finalize(void);

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  puts("running");
  return MPI_Finalize();
}
