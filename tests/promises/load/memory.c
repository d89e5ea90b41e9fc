// The program's state.
#include "load.h"

void compute(void) {
  static u64* state;
  size_t words = options.mb << 17, part = words / 100 * options.dirty;
  if (!state) fill(state = malloc(8 * words), 8 * words, mix(options.seed, rank));
  if (with("kernel-writes")) write_by_system_calls(state, words);
  u64 h = digest;
  for (size_t i = 0, at = dice(8, rank, 0) % (words - part + 1); i < part; i++, at++)
    h += state[at] = (state[at] ^ state[at] >> 31) * 0x9e3779b97f4a7c15u + digest;
  for (int i = 0; i < 64; i++) h = mix(h, state[dice(9, rank, i) % words]);
  digest = step % 64 ? h : mix(h, hash(state, 8 * words));

  static struct {
    u64* bytes;
    size_t length;
  } heap[16];  // memory that comes, grows and goes
  int slot = dice(10, rank, 0) % 16;
  size_t length = 8 * (1 + dice(11, rank, 0) % 60000),
         kept = heap[slot].length < length ? heap[slot].length : length;
  heap[slot].bytes = realloc(heap[slot].bytes, length);
  digest = mix(digest, hash(heap[slot].bytes, kept));
  fill(heap[slot].bytes, heap[slot].length = length, digest);
}

// Every fourth step needs more memory for a moment.
void peak(void) {
  if (step % 4) return;
  size_t length = options.peak << 20;
  char* bytes = mmap(NULL, length, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  memset(bytes, 1, length);
  MPI(Barrier(MPI_COMM_WORLD));
  munmap(bytes, length);
}

// Puts a word into each page of a buffer that is in no message, so that a spy can look for it.
void keep_secret(void) {
  enum { length = 1 << 20 };
  static char* volatile bytes;
  fill(bytes = malloc(length), length, rank);
  for (int at = 0; at < length; at += 4096) sprintf(bytes + at, "secret %ld.", options.seed);
}

void note_usage(void) {
  struct rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  long kibibytes = 0;
  FILE* status = with("floods") ? fopen("/proc/self/status", "re") : NULL;
  for (char line[256]; status && fgets(line, sizeof line, status);)
    sscanf(line, "VmHWM: %ld", &kibibytes);
  if (status) fclose(status), note("M %ld\n", kibibytes);
  note("U %ld %ld %ld\n", nanoseconds(CLOCK_PROCESS_CPUTIME_ID),
       usage.ru_utime.tv_sec * 1000000 + usage.ru_utime.tv_usec, usage.ru_minflt);
}

// While there is a file RECORDS/aloof, no rank calls MPI. Those of the first node rewrite a buffer.
void stay_aloof(void) {
  int asked = rank == 0 && !access(path("%s/aloof", options.records), F_OK);
  MPI(Bcast(&asked, 1, MPI_INT, 0, MPI_COMM_WORLD));
  if (!asked) return;
  size_t length = rank < options.group ? options.peak << 20 : 8;
  u64 *words = malloc(length), round = 0;
  fill(words, length, round);
  close(SYS(creat(path("%s/aloof.%d", options.records, rank), 0644)));
  while (!access(path("%s/aloof", options.records), F_OK)) {
    u64 x = round++, y = round, wrong = 0;
    for (size_t at = 0; at < length / 8; at++) {
      wrong |= words[at] ^ (x = next_word(x));
      words[at] = y = next_word(y);
    }
    if (wrong) note("X step %ld: the buffer has changed\n", step);
    usleep(1000);
  }
  free(words);
}
