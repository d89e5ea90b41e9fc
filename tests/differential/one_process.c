// Preloaded into stress-ng, to make one of its workers an MPI rank that has no child.
//
// stress-ng forks each worker, and some workers fork once more to survive a lack of memory. The
// first $SKIPPED_FORKS calls of fork() return 0, so the one process goes on as the child.
#include <dlfcn.h>
#include <mpi.h>
#include <stdbool.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int forks_to_skip;
static bool is_worker;
static long rank_pid;

__attribute__((constructor)) static void start_mpi(void) {
  forks_to_skip = atoi(getenv("SKIPPED_FORKS"));
  rank_pid = syscall(SYS_getpid);
  MPI_Init(NULL, NULL);
}

#pragma GCC visibility push(default)

pid_t fork(void) {
  if (forks_to_skip == 0) return ((pid_t(*)(void))dlsym(RTLD_NEXT, "fork"))();
  forks_to_skip--;
  is_worker = true;
  return 0;
}

// Its signal handlers tell a worker from the first process by the pid.
pid_t getpid(void) {
  Dl_info caller;
  const bool as_parent = !is_worker && dladdr(__builtin_return_address(0), &caller) &&
                         strstr(caller.dli_fname, "stress-ng");
  return (pid_t)syscall(as_parent ? SYS_getppid : SYS_getpid);
}

void _exit(int status) {
  if (syscall(SYS_getpid) == rank_pid) MPI_Finalize();
  for (;;) syscall(SYS_exit_group, status);
}

#pragma GCC visibility pop
