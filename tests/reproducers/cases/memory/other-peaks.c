// other-peaks KIND STATE WORK: each rank keeps STATE MiB, and has a peak of WORK MiB more.
//   child:  a child process takes the work array, every 4 s.
//   brief:  the same, but the child lasts well under a second.
//   shared: the rank takes it every 4 s, and its state is in a shared mapping without a file.
//   file:   the rank maps and reads the file `input` of that size, once.
//   first:  rank 0 alone takes it once, before any rank has its state, as to divide a mesh.
#include <sys/mman.h>

#include "job.h"

static char* take(size_t bytes, int sharing) {
  char* array = mmap(NULL, bytes, PROT_READ | PROT_WRITE, sharing | MAP_ANONYMOUS, -1, 0);
  for (size_t i = 0; i < bytes; i += 4096) array[i] = 1;
  return array;
}

static void work_in_child(const char* program, const char* mebibytes, int milliseconds) {
  char command[4096];
  snprintf(command, sizeof command, "%s helper %d %s", program, milliseconds, mebibytes);
  MPI_Barrier(MPI_COMM_WORLD);
  if (system(command) != 0) exit(3);
}

static void work_together(size_t bytes) {
  char* array = take(bytes, MAP_PRIVATE);
  MPI_Barrier(MPI_COMM_WORLD);
  munmap(array, bytes);
}

static void read_input(size_t bytes) {
  const int file = open("input", O_RDONLY);
  volatile char* input = mmap(NULL, bytes, PROT_READ, MAP_SHARED, file, 0);
  for (size_t i = 0; i < bytes; i += 4096) (void)input[i];
  munmap((void*)input, bytes);
  close(file);
}

int main(int argc, char** argv) {
  const char* kind = argv[1];
  const size_t state = atol(argv[2]) << 20, work = atol(argv[3]) << 20;
  if (!strcmp(kind, "helper")) return take(work, MAP_PRIVATE), usleep(1000 * atoi(argv[2]));
  begin();
  if (!strcmp(kind, "file")) read_input(work);
  if (!strcmp(kind, "first") && rank == 0) munmap(take(work, MAP_PRIVATE), work);
  MPI_Barrier(MPI_COMM_WORLD);
  take(state, strcmp(kind, "shared") ? MAP_PRIVATE : MAP_SHARED);
  double last = 0;
  for (int step = 0; step == 0 || go_on(); step++) {
    int due = step == 0 || MPI_Wtime() - last > 4;
    MPI_Bcast(&due, 1, MPI_INT, 0, MPI_COMM_WORLD);
    if (due && !strcmp(kind, "child")) work_in_child(argv[0], argv[3], 2000);
    if (due && !strcmp(kind, "brief")) work_in_child(argv[0], argv[3], 200);
    if (due && !strcmp(kind, "shared")) work_together(work);
    if (due) last = MPI_Wtime();
    if (step == 0) ready();
  }
  printf("rank %d is done\n", rank);
  return MPI_Finalize();
}
