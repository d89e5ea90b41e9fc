// Locks held across a move, each with a thread waiting for it. Most name their owner by thread id.
#include "state.h"

static pthread_rwlock_t rwlock = PTHREAD_RWLOCK_INITIALIZER;
static atomic_int taken;

static void* take_mutex(void* mutex) {
  CHECK(pthread_mutex_lock(mutex) == 0);
  taken++;
  CHECK(pthread_mutex_unlock(mutex) == 0);
  return NULL;
}

static void* take_rwlock(void* lock) {
  CHECK(pthread_rwlock_rdlock(lock) == 0);
  taken++;
  return NULL;
}

static void hold(pthread_mutex_t* mutex, int type, int protocol) {
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_settype(&attributes, type);
  pthread_mutexattr_setprotocol(&attributes, protocol);
  CHECK(pthread_mutex_init(mutex, &attributes) == 0 && pthread_mutex_lock(mutex) == 0);
}

int main(void) {
  begin();
  pthread_mutex_t mutexes[4];
  pthread_t waiters[COUNT(mutexes)];
  hold(&mutexes[0], PTHREAD_MUTEX_RECURSIVE, PTHREAD_PRIO_NONE);
  hold(&mutexes[1], PTHREAD_MUTEX_ERRORCHECK, PTHREAD_PRIO_NONE);
  hold(&mutexes[2], PTHREAD_MUTEX_NORMAL, PTHREAD_PRIO_NONE);
  hold(&mutexes[3], PTHREAD_MUTEX_NORMAL, PTHREAD_PRIO_INHERIT);
  CHECK(pthread_rwlock_wrlock(&rwlock) == 0);
  for (int i = 0; i < COUNT(mutexes); i++) waiters[i] = start_thread(take_mutex, &mutexes[i]);
  const pthread_t reader = start_thread(take_rwlock, &rwlock);
  be_moved();

  CHECK(taken == 0);
  CHECK(pthread_mutex_trylock(&mutexes[0]) == 0 && pthread_mutex_unlock(&mutexes[0]) == 0);
  CHECK(pthread_mutex_lock(&mutexes[1]) == EDEADLK);
  for (int i = 0; i < COUNT(mutexes); i++) CHECK(pthread_mutex_unlock(&mutexes[i]) == 0);
  CHECK(pthread_rwlock_unlock(&rwlock) == 0);
  AWAIT(taken == COUNT(mutexes) + 1);
  for (int i = 0; i < COUNT(mutexes); i++) join(waiters[i]);
  join(reader);
  return pass();
}
