// Numbers, the record and the heartbeats.
#include "load.h"

struct options options = {
    .mb = 1, .dirty = 100, .traffic = 4, .big = 1 << 20, .records = ".", .with = ""};

int rank, ranks;
_Atomic long step;
u64 digest;

int with(const char* feature) {
  return strstr(options.with, feature) != NULL;
}

// ---- Numbers

u64 mix(u64 a, u64 b) {
  u64 x = (a ^ b * 0x9e3779b97f4a7c15u) + 0x632be59bd9b4e019u;
  x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9u;
  x = (x ^ x >> 27) * 0x94d049bb133111ebu;
  return x ^ x >> 31;
}

// The same on all ranks.
u64 dice(u64 a, u64 b, u64 c) {
  return mix(mix(mix(mix(options.seed, step), a), b), c);
}

void fill(void* to, size_t length, u64 x) {
  for (size_t at = 0; at < length; at += 8) {
    x = next_word(x);
    if (length - at >= 8)
      memcpy((char*)to + at, &x, 8);
    else
      memcpy((char*)to + at, &x, length - at);
  }
}

u64 hash(const void* from, size_t length) {
  u64 h = length;
  for (size_t at = 0; at < length; at += 8) {
    u64 word = 0;
    if (length - at >= 8)
      memcpy(&word, (const char*)from + at, 8);
    else
      memcpy(&word, (const char*)from + at, length - at);
    h = (h ^ word) * 0x100000001b3u;
    h ^= h >> 29;
  }
  return h;
}

// ---- The record

FILE* record;

void note(const char* format, ...) {
  va_list arguments;
  va_start(arguments, format);
  vfprintf(record, format, arguments);
  va_end(arguments);
}

void value(const char* name, u64 x) {
  note("V %s %ld %" PRIx64 "\n", name, step, x);
}

long checked(long result, int good, const char* call) {
  if (good) return result;
  note("X step %ld: %s gave %ld, errno %d\n", step, call, result, errno);
  fflush(record);
  return result;
}

void need(bool holds, const char* what) {
  if (holds) return;
  checked(-1, 0, what);
  _exit(70);
}

const char* path(const char* format, ...) {
  static __thread char texts[4][512];
  static __thread int next;
  char* text = texts[next++ % 4];
  va_list arguments;
  va_start(arguments, format);
  vsnprintf(text, sizeof texts[0], format, arguments);
  va_end(arguments);
  return text;
}

long nanoseconds(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec * 1000000000L + now.tv_nsec;
}

void nap(long microseconds) {
  struct timespec rest = {microseconds / 1000000, microseconds % 1000000 * 1000};
  while (microseconds > 0 && nanosleep(&rest, &rest) != 0) need(errno == EINTR, "nanosleep");
}

long incarnation(void) {
  char text[64] = "";
  need(readlink("/proc/self/ns/pid", text, sizeof text - 1) > 0, "readlink");
  return hash(text, sizeof text);
}

void* beat(void* unused) {
  int file = open(path("%s/beat.%d", options.records, rank),
                  O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
  // The gate of a drain in waves holds a path below /run, but none below /sys.
  const char* sign = with("diary") ? "/sys/devices/virtual/net/sign/master" : "/run/node";
  for (long number = 0;; number++) {
    char node[32] = "-", host[128] = "", line[256];
    long time = nanoseconds(CLOCK_REALTIME);  // first: the rank is on `node` at this time or later
    syscall(SYS_readlink, sign, node, sizeof node - 1);
    gethostname(host, sizeof host - 1);
    int length = sprintf(line, "%ld %ld %s %ld %d %s %ld\n", number, time, basename(node),
                         nanoseconds(CLOCK_MONOTONIC), getpid(), host, step);
    if (write(file, line, length) != length) note("X a heartbeat was not written\n");
    usleep(10000);
  }
  return unused;
}
