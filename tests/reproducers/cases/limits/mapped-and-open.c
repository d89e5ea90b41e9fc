// Rank 1 maps a file before the drain, and asks afterwards whether the mapping holds a lock. The
// argument says which file, and who has its descriptor.
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include "job.h"

static int file, other, child;

static void prepare(const char* kind) {
  char path[32];
  file = kind[0] == 'm' ? memfd_create("table", 0) : open("table", O_RDWR | O_CREAT, 0644);
  snprintf(path, sizeof path, "/proc/self/fd/%d", file);
  other = open(path, O_RDWR);
  if (ftruncate(file, 4096) != 0) abort();
  char* const page = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (strcmp(kind, "deleted") == 0 && (unlink("table") || flock(file, LOCK_EX) || close(file)))
    abort();
  if (strcmp(kind, "child") != 0) return;
  int closed[2];
  if (pipe(closed) != 0) abort();
  if ((child = fork()) == 0) {
    closefrom(0);
    pause();
  }
  close(closed[1]);
  if (read(closed[0], path, 1) != 0 || munmap(page, 4096) != 0) abort();
}

int main(int count, char** arguments) {
  begin();
  if (rank == 1) prepare(arguments[1]);
  ready();
  idle();
  if (rank != 1) return MPI_Finalize();
  if (strcmp(arguments[1], "deleted") != 0 && (flock(file, LOCK_EX) || close(file))) abort();
  puts(flock(other, LOCK_EX | LOCK_NB) != 0 ? "held" : "free");
  if (child != 0) kill(child, SIGKILL);
  return MPI_Finalize();
}
