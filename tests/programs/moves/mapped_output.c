// mapped_output PATH [LINK]: counts its steps in a file that it has mapped and closed, until the
// file "stop" appears, and prints the count. With LINK the file is left with that name alone.
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const int file = open(argv[1], O_RDWR | O_CREAT, 0600);
  if (ftruncate(file, sizeof(int)) != 0) return 2;
  int* steps = mmap(NULL, sizeof(int), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  close(file);
  if (argc > 2 && (link(argv[1], argv[2]) != 0 || unlink(argv[1]) != 0)) return 2;
  printf("ready\n");
  fflush(stdout);
  for (; access("stop", F_OK) != 0; usleep(1000)) ++*steps;
  printf("%d\n", ++*steps);
  if (msync(steps, sizeof(int), MS_SYNC) != 0) return 2;
  MPI_Finalize();
}
