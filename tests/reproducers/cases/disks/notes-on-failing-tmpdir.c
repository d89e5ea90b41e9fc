// Once there is a file `go`, rank 1 writes a result to its node's scratch disk. It reads it back at
// the end.
#include "job.h"

int main(void) {
  begin();
  ready();
  const char* name = "scratch/result";
  int written = 0;
  while (go_on()) {
    if (rank != 1 || written || access("go", F_OK)) continue;
    FILE* file = fopen(name, "w");
    written = file && fputs("42", file) >= 0 && fclose(file) == 0;
    close(creat("written", 0644));
  }
  if (rank == 1) {
    int result = 0;
    FILE* file = fopen(name, "r");
    if (file && fscanf(file, "%d", &result) != 1) result = -1;
    printf("the result is %d\n", result);
  }
  MPI_Finalize();
}
