// Threads keep their ids, names, masks and thread-locals, also those made between two moves.
#include "state.h"

enum { threads_per_round = 20, rounds = 2 };

static _Thread_local intptr_t own_number;
static pthread_key_t key;
static atomic_int started;
static atomic_int destructed;
static atomic_bool stop;

static void destruct(void* value) {
  destructed += value == &own_number;
}

static void* keep_identity(void* number) {
  char name[16], found[16];
  const pid_t id = gettid();
  own_number = (intptr_t)number;
  snprintf(name, sizeof name, "worker %d", (int)own_number);
  CHECK(pthread_setname_np(pthread_self(), name) == 0);
  CHECK(pthread_setspecific(key, &own_number) == 0);
  block_signal(SIGRTMIN + own_number % 2);
  started++;
  AWAIT(stop);

  sigset_t mask;
  pthread_sigmask(SIG_BLOCK, NULL, &mask);
  CHECK(sigismember(&mask, SIGRTMIN + own_number % 2));
  CHECK(!sigismember(&mask, SIGRTMIN + 1 - own_number % 2));
  CHECK(gettid() == id);
  CHECK(pthread_getname_np(pthread_self(), found, sizeof found) == 0 && strcmp(found, name) == 0);
  return (void*)own_number;
}

int main(void) {
  begin();
  pthread_t threads[rounds * threads_per_round];
  CHECK(pthread_key_create(&key, destruct) == 0);
  for (intptr_t i = 0; i < COUNT(threads); i++) {
    threads[i] = start_thread(keep_identity, (void*)i);
    AWAIT(started == i + 1);
    if (started % threads_per_round == 0) be_moved();
  }
  for (int i = 0; i < COUNT(threads); i++) CHECK(pthread_kill(threads[i], 0) == 0);
  // glibc makes every thread take part in this, by a signal that none may have blocked.
  CHECK(setgid(getgid()) == 0);
  stop = true;
  for (intptr_t i = 0; i < COUNT(threads); i++) CHECK(join(threads[i]) == (void*)i);
  CHECK(destructed == COUNT(threads));
  return pass();
}
