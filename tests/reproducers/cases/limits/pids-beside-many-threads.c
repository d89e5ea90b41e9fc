// Starts that many threads, and then one child in the way that the second argument names.
#include <pthread.h>
#include <spawn.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

static void* rest(void* unused) {
  for (;;) pause();
  return unused;
}

int main(int count, char** arguments) {
  if (count < 3) return 0;
  pthread_t thread;
  pthread_attr_t small;
  pthread_attr_init(&small);
  pthread_attr_setstacksize(&small, 1 << 17);
  for (int left = atoi(arguments[1]); left > 0; left--) {
    if (pthread_create(&thread, &small, rest, NULL) != 0) return 1;
  }
  char* child[] = {"./static", NULL};
  const char* way = arguments[2];
  if (!strcmp(way, "fork") && fork() == 0) _exit(0);
  if (!strcmp(way, "vfork") && vfork() == 0) _exit(execv(child[0], child));
  if (!strcmp(way, "spawn")) posix_spawn(NULL, child[0], NULL, NULL, child, child + 1);
  if (!strcmp(way, "system")) return system(":");
  wait(NULL);
  return 0;
}
