// With LIBRARY, stands in for a C library that has three calls which the tests' own may lack. Like
// the true ones, they do not go through the older calls' exported names.
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/openat2.h>
#include <spawn.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#define SPAWN_PARAMETERS                                                   \
  int *pidfd, const char *path, const posix_spawn_file_actions_t *actions, \
      const posix_spawnattr_t *attributes, char *const *words, char *const *environment

#ifdef LIBRARY

static int spawn(const char* older, SPAWN_PARAMETERS) {
  typeof(posix_spawn)* call = dlsym(dlopen("libc.so.6", RTLD_NOW), older);
  pid_t pid;
  const int error = call(&pid, path, actions, attributes, words, environment);
  if (error == 0) *pidfd = syscall(SYS_pidfd_open, pid, 0);
  return error;
}

int pidfd_spawn(SPAWN_PARAMETERS) {
  return spawn("posix_spawn", pidfd, path, actions, attributes, words, environment);
}

int pidfd_spawnp(SPAWN_PARAMETERS) {
  return spawn("posix_spawnp", pidfd, path, actions, attributes, words, environment);
}

int openat2(int directory, const char* path, const struct open_how* how, size_t size) {
  typeof(syscall)* call = dlsym(dlopen("libc.so.6", RTLD_NOW), "syscall");
  return call(SYS_openat2, directory, path, how, size);
}

#else

__attribute__((weak)) int pidfd_spawn(SPAWN_PARAMETERS), pidfd_spawnp(SPAWN_PARAMETERS);
__attribute__((weak)) int openat2(int, const char*, const struct open_how*, size_t);

static void run(typeof(pidfd_spawn) call, const char* shell) {
  char* words[] = {"sh", "-c", "echo child has ${LD_PRELOAD##*/}.", NULL};
  int pidfd;
  if (call(&pidfd, shell, NULL, NULL, words, (char*[]){NULL}) == 0) wait(NULL), close(pidfd);
}

int main(int count, char**) {
  if (count > 1) {
    printf("weak %d%d%d dlsym %d%d%d\n", !!pidfd_spawn, !!pidfd_spawnp, !!openat2,
           !!dlsym(RTLD_DEFAULT, "pidfd_spawn"), !!dlsym(RTLD_DEFAULT, "pidfd_spawnp"),
           !!dlsym(RTLD_DEFAULT, "openat2"));
    return 0;
  }
  run(pidfd_spawn, "/bin/sh");
  run(pidfd_spawnp, "sh");
  const struct open_how how = {.flags = O_TMPFILE | O_RDWR, .mode = 0600};
  const int file = openat2(AT_FDCWD, ".", &how, sizeof how);
  close(creat("ready", 0644));
  while (access("stop", F_OK) != 0) usleep(10000);
  char link[64];
  sprintf(link, "/proc/self/fd/%d", file);
  puts(linkat(AT_FDCWD, link, AT_FDCWD, "named", AT_SYMLINK_FOLLOW) == 0 ? "named" : "nameless");
}

#endif
