// Two threads call a library that loads another by its bare name. The first pauses in one of its
// calls of malloc, and the second goes meanwhile. Each child tries another of those calls.
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

void* load(void);
void* __libc_malloc(size_t bytes);

static __thread int calls_until_pause;
static sem_t may_go, has_gone;

// The pause has a limit, since this thread may hold a lock that the other needs.
void* malloc(size_t bytes) {
  if (calls_until_pause > 0 && --calls_until_pause == 0) {
    struct timespec until;
    clock_gettime(CLOCK_REALTIME, &until);
    until.tv_sec += 1;
    sem_post(&may_go);
    sem_timedwait(&has_gone, &until);
  }
  return __libc_malloc(bytes);
}

static void* go_second(void* unused) {
  sem_wait(&may_go);
  void* const library = load();
  sem_post(&has_gone);
  return library;
}

static int load_twice(int paused_call) {
  pthread_t second;
  void* seconds_library;
  pthread_create(&second, NULL, go_second, NULL);
  calls_until_pause = paused_call;
  void* const library = load();
  calls_until_pause = 0;
  sem_post(&may_go);
  pthread_join(second, &seconds_library);
  return library == NULL || library != seconds_library;
}

int main(void) {
  int status, failures = 0;
  sem_init(&may_go, 0, 0);
  sem_init(&has_gone, 0, 0);
  for (int call = 1; call <= 20; call++)
    if (fork() == 0) _exit(load_twice(call));
  while (wait(&status) > 0) failures += status != 0;
  printf("%d failures\n", failures);
}
