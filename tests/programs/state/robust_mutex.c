// The kernel still knows a thread's robust mutexes, and frees them when the thread dies.
#include "state.h"

static pthread_mutex_t mutex;
static atomic_bool held;
static atomic_bool stop;

static void* die_holding(void* lock) {
  CHECK(pthread_mutex_lock(lock) == 0);
  held = true;
  AWAIT(stop);
  return NULL;
}

int main(void) {
  begin();
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  CHECK(pthread_mutex_init(&mutex, &attributes) == 0);
  const pthread_t owner = start_thread(die_holding, &mutex);
  AWAIT(held);
  be_moved();

  CHECK(pthread_mutex_trylock(&mutex) == EBUSY);
  stop = true;
  join(owner);
  CHECK(pthread_mutex_trylock(&mutex) == EOWNERDEAD);
  return pass();
}
