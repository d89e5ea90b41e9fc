// Each rank counts its steps in a mapped file of its own, until there is a DIRECTORY/stop.
#include <sys/mman.h>

#include "../job.h"

int main(int, char** arguments) {
  char name[4096];
  begin();
  snprintf(stop_file, sizeof stop_file, "%s/stop", arguments[1]);
  snprintf(name, sizeof name, "field.%d", rank);
  const int file = open(name, O_RDWR | O_CREAT, 0644);
  if (ftruncate(file, 4096) != 0) return 1;
  char* field = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  MPI_Barrier(MPI_COMM_WORLD);
  snprintf(name, sizeof name, "%s/ready", arguments[1]);
  close(creat(name, 0644));
  for (long step = 0; go_on(); step++) sprintf(field, "step %ld\n", step);
  sprintf(field, "the result\n");
  return MPI_Finalize();
}
