// load [OPTIONS]: steps of a halo exchange and a global sum, until the file "stop" exists. The
// receiver of each message recomputes its contents, and all memory is checked at the end. Rank 0
// prints when steps end, at most every 20 ms.
//   -m MIB      each rank's state, which does not compress
//   -d PERCENT  the share of the state that each step rewrites
//   -p MICROS   the sleep after each step
#include <mpi.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

enum { page_words = 512, pages_per_mib = 256, halo_words = 64, reach_max = 2 };

static int rank, size;
static long step;
static uint64_t *state, *rewrites;  // rewrites has a count for each page
static long page_count;

static void check(bool holds, const char* fault) {
  if (holds) return;
  fprintf(stderr, "FAIL rank %d step %ld: %s\n", rank, step, fault);
  MPI_Abort(MPI_COMM_WORLD, 2);
}

static uint64_t mix(uint64_t first, uint64_t second) {
  uint64_t bits = first * 0x9e3779b97f4a7c15ULL + second + 1;
  bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9ULL;
  return bits ^ bits >> 27;
}

static double seconds_on(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return (double)now.tv_sec + (double)now.tv_nsec * 1e-9;
}

static void make_state(void) {
  state = malloc(page_count * page_words * sizeof *state);
  rewrites = calloc(page_count, sizeof *rewrites);
  for (long word = 0; word < page_count * page_words; word++) state[word] = mix(rank, word);
}

static void rewrite_pages(long count) {
  static long page;
  for (; count > 0; count--, page = (page + 1) % page_count) {
    rewrites[page]++;
    for (long word = page * page_words; word < (page + 1) * page_words; word++)
      state[word] += mix(word, 7);
  }
}

static void check_state(void) {
  for (long word = 0; word < page_count * page_words; word++)
    check(state[word] == mix(rank, word) + rewrites[word / page_words] * mix(word, 7),
          "damaged memory");
}

static uint64_t halo_word(int sender, int receiver, int word) {
  return mix(mix(step, sender * 65536L + receiver), word);
}

// With the ranks up to `reach` places ahead and behind, on a ring.
static void exchange_halos(void) {
  const int reach = size > 2 * reach_max ? reach_max : 1;
  uint64_t sent[2 * reach_max][halo_words], received[2 * reach_max][halo_words];
  int senders[2 * reach_max];
  MPI_Request requests[4 * reach_max];
  for (int side = 0; side < 2 * reach; side++) {
    const int offset = side < reach ? side + 1 : size - (side - reach + 1);
    const int receiver = (rank + offset) % size;
    senders[side] = (rank + size - offset) % size;
    for (int word = 0; word < halo_words; word++)
      sent[side][word] = halo_word(rank, receiver, word);
    MPI_Irecv(received[side], halo_words, MPI_UINT64_T, senders[side], side, MPI_COMM_WORLD,
              &requests[2 * side]);
    MPI_Isend(sent[side], halo_words, MPI_UINT64_T, receiver, side, MPI_COMM_WORLD,
              &requests[2 * side + 1]);
  }
  MPI_Waitall(4 * reach, requests, MPI_STATUSES_IGNORE);
  for (int side = 0; side < 2 * reach; side++)
    for (int word = 0; word < halo_words; word++)
      check(received[side][word] == halo_word(senders[side], rank, word),
            "a lost, repeated or damaged message");
}

static bool agree_to_stop(void) {
  const uint64_t own[] = {mix(step, 3) * (rank + 1), rank == 0 && access("stop", F_OK) == 0};
  uint64_t sums[2];
  MPI_Allreduce(own, sums, 2, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
  check(sums[0] == mix(step, 3) * (size * (size + 1L) / 2), "a wrong sum");
  return sums[1] != 0;
}

static void report_step(void) {
  static double last_step, last_line;
  const double now = seconds_on(CLOCK_MONOTONIC);
  check(now >= last_step, "the monotonic clock went back");
  last_step = now;
  if (rank != 0 || now - last_line <= 0.02) return;
  last_line = now;
  printf("STEP %ld %.3f\n", step, seconds_on(CLOCK_REALTIME));
  fflush(stdout);
}

int main(int count, char** arguments) {
  MPI_Init(&count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  long dirty_percent = 0;
  long pause_microseconds = 0;
  for (int option; (option = getopt(count, arguments, "m:d:p:")) != -1;) {
    if (option == 'm') page_count = strtol(optarg, NULL, 10) * pages_per_mib;
    if (option == 'd') dirty_percent = strtol(optarg, NULL, 10);
    if (option == 'p') pause_microseconds = strtol(optarg, NULL, 10);
  }
  make_state();
  for (;; step++) {
    rewrite_pages(page_count * dirty_percent / 100);
    exchange_halos();
    const bool stops = agree_to_stop();
    report_step();
    if (stops) break;
    usleep(pause_microseconds);
  }
  check_state();
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) printf("RESULT ok\n");
  return MPI_Finalize();
}
