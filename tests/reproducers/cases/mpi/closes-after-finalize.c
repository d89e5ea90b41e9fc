// The ranks have had links and a window. After MPI_Finalize each closes all descriptors, by one of
// three calls, and opens files under the numbers that are free.
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include "job.h"

enum { files = 40, high = 700 };

static void close_all(void) {
  if (rank == 0) close_range(3, ~0U, 0);
  if (rank == 1) closefrom(3);
  for (int descriptor = 3; rank > 1 && descriptor < 1024; descriptor++) close(descriptor);
}

static int count_open(void) {
  int count = 0;
  for (int descriptor = 3; descriptor < 1024; descriptor++)
    count += fcntl(descriptor, F_GETFD) >= 0;
  return count;
}

static int child_closes_all(void) {
  int status = 1;
  if (fork() == 0) {
    close_all();
    _exit(count_open() > 0);
  }
  wait(&status);
  return status == 0;
}

int main(void) {
  int *base, sent[4] = {0}, received[4], own[files], is_right = 1;
  MPI_Win window;
  begin();
  MPI_Alltoall(sent, 1, MPI_INT, received, 1, MPI_INT, MPI_COMM_WORLD);
  MPI_Win_allocate(sizeof *base, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &base, &window);
  MPI_Win_fence(0, window);
  MPI_Win_free(&window);
  MPI_Finalize();
  const int low = open("/dev/null", O_RDONLY);
  dup2(low, high);
  close_all();
  is_right &= fcntl(low, F_GETFD) < 0 && fcntl(high, F_GETFD) < 0 && child_closes_all();
  for (int i = 0; i < files; i++) own[i] = open("/dev/null", O_RDONLY);
  char name[16];
  sprintf(name, "closed%d", rank);
  mkdir(name, 0777);
  while (access("stop", F_OK) != 0) usleep(10000);
  struct stat status;
  for (int i = 0; i < files; i++)
    is_right &= fstat(own[i], &status) == 0 && S_ISCHR(status.st_mode);
  close_all();
  for (int i = 0; i < files; i++) is_right &= fcntl(own[i], F_GETFD) < 0;
  printf("rank %d: %s\n", rank, is_right ? "right" : "wrong");
}
