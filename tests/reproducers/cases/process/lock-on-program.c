// Each rank keeps a POSIX lock on its tool, so that no installer replaces it, and runs the tool in
// each step.
#include <dlfcn.h>
#include <spawn.h>
#include <sys/wait.h>

#include "../job.h"

static int is_locked(const char* path) {
  if (fork() == 0) {
    struct flock lock = {.l_type = F_WRLCK};
    fcntl(open(path, O_RDONLY), F_GETLK, &lock);
    _exit(lock.l_type != F_UNLCK);
  }
  int status;
  wait(&status);
  return WEXITSTATUS(status);
}

static void run(char* path) {
  pid_t child;
  if (posix_spawn(&child, path, NULL, NULL, (char*[]){path, NULL}, environ) == 0)
    waitpid(child, NULL, 0);
}

int main(int argc, char** argv) {
  begin();
  char path[4096];
  snprintf(path, sizeof path, "%s/tool%d", argv[1], rank);
  fcntl(open(path, O_RDONLY), F_SETLK, &(struct flock){.l_type = F_RDLCK});
  run(path);
  int before = is_locked(path);
  ready();
  idle();
  run(path);
  printf("rank %d: locked %d, then %d\n", rank, before, is_locked(path));
  MPI_Finalize();
}
