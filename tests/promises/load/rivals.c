// One thread for each kind of lock competes with the other ranks, whether or not MPI makes
// progress. Under the lock it reads a counter, waits, and writes the next number. So two ranks that
// are inside one section write down the same number.
#include "load.h"

enum kind { by_flock, by_fcntl, by_description, kinds };

static pthread_t threads[kinds];
static atomic_bool closing;

static bool set_lock(int file, enum kind kind, bool take, bool wait) {
  struct flock range = {.l_type = take ? F_WRLCK : F_UNLCK, .l_len = 8};
  if (kind == by_flock) return flock(file, (take ? LOCK_EX : LOCK_UN) | (wait ? 0 : LOCK_NB)) == 0;
  if (kind == by_fcntl) return fcntl(file, wait ? F_SETLKW : F_SETLK, &range) == 0;
  return fcntl(file, wait ? F_OFD_SETLKW : F_OFD_SETLK, &range) == 0;
}

static void count(int counter, enum kind kind, long microseconds) {
  long number = 0;
  need(pread(counter, &number, sizeof number, 0) >= 0, "reading a counter");
  nap(microseconds);
  number++;
  need(pwrite(counter, &number, sizeof number, 0) == sizeof number, "writing a counter");
  note("T lock.section.%d %ld\n", kind, number - 1);
}

static int open_for_all(const char* stem, enum kind kind) {
  const char* name = path("%s/%s.%d", options.records, stem, kind);
  int file = open(name, O_RDWR | O_CREAT, 0600);
  need(file >= 0, name);
  return file;
}

// Some sections are long, so that a move cannot wait for their end. Only fcntl locks the counter
// itself: with the other kinds, the locked file shows no trace of a second holder.
static void* compete(void* argument) {
  enum kind kind = (intptr_t)argument;
  int lock = open_for_all("lock", kind);
  int counter = kind == by_fcntl ? lock : open_for_all("sections", kind);
  for (long turn = 0; !closing; turn++) {
    u64 roll = mix(mix(options.seed, turn), mix(kind, rank));
    if (roll % 16 == 0) need(set_lock(lock, kind, true, true), "waiting for a lock");
    while (roll % 16 != 0 && !set_lock(lock, kind, true, false)) nap(200);
    count(counter, kind, (roll >> 8) % 4 == 0 ? (roll >> 16) % 1500000 : 1000);
    need(set_lock(lock, kind, false, false), "unlocking");
    nap(1000);
  }
  return NULL;
}

void start_locking(void) {
  for (intptr_t kind = 0; kind < kinds; kind++)
    need(pthread_create(&threads[kind], NULL, compete, (void*)kind) == 0, "pthread_create");
}

void stop_locking(void) {
  closing = true;
  for (int kind = 0; kind < kinds; kind++) pthread_join(threads[kind], NULL);
}
