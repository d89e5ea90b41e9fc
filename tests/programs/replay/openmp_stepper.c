// Rewrites 24 MB in each step from what its neighbour sends, until the file "stop" appears or the
// steps given in STEPS are done. Rank 0 then prints the steps and a digest. Each argument adds a
// habit that a twin has to cope with.
#include <fcntl.h>
#include <linux/futex.h>
#include <mpi.h>
#include <poll.h>
#include <pthread.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { words = 3 << 20, large_bytes = 160 << 20, peak_bytes = 400 << 20 };

static int rank, size;
static char** habits;

static bool has(const char* habit) {
  for (char** word = habits; *word != NULL; ++word) {
    if (strcmp(*word, habit) == 0) return true;
  }
  return false;
}

// A twin is denied sockets.
static bool is_twin(void) {
  const int probe = socket(AF_UNIX, SOCK_STREAM, 0);
  return probe < 0 || close(probe) != 0;
}

static void* allocate_bytes(size_t bytes) {
  return mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
}

static uint64_t* allocate(void) {
  return allocate_bytes(words * sizeof(uint64_t));
}

static uint64_t exchange(uint64_t sent, int tag) {
  uint64_t received = 0;
  MPI_Request requests[2];
  MPI_Irecv(&received, 1, MPI_UINT64_T, MPI_ANY_SOURCE, tag, MPI_COMM_WORLD, &requests[0]);
  MPI_Isend(&sent, 1, MPI_UINT64_T, (rank + 1) % size, tag, MPI_COMM_WORLD, &requests[1]);
  for (int done = !has("tests"); !done;) MPI_Testall(2, requests, &done, MPI_STATUSES_IGNORE);
  MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
  return received;
}

static void* exchange_beside(void* value) {
  *(uint64_t*)value = exchange(*(uint64_t*)value, 1);
  return NULL;
}

static uint64_t exchange_on_two_threads(uint64_t sent) {
  uint64_t other = ~sent;
  pthread_t thread;
  pthread_create(&thread, NULL, exchange_beside, &other);
  const uint64_t received = exchange(sent, 0);
  pthread_join(thread, NULL);
  return received + 3 * other;
}

// Appends to a log, replaces a restart file, and returns the next word of the file "input".
static uint64_t use_files(long step) {
  static FILE* input;
  char name[32], draft[32];
  snprintf(name, sizeof name, "log.%d", rank);
  FILE* file = fopen(name, "a");
  if (file == NULL || fprintf(file, "%ld\n", step) < 0 || fclose(file) != 0) abort();
  snprintf(name, sizeof name, "restart.%d", rank);
  snprintf(draft, sizeof draft, "draft.%d", rank);
  file = fopen(draft, "w");
  if (file == NULL || fprintf(file, "%ld\n", step) < 0 || fclose(file) != 0 ||
      rename(draft, name) != 0)
    abort();
  if (input == NULL) input = fopen("input", "r+");
  uint64_t word = 0;
  if (fseek(input, step % 8 * 8192, SEEK_SET) != 0 || fread(&word, sizeof word, 1, input) != 1)
    abort();
  return word;
}

// Has the kernel write all over the state: by a copy, and by an atomic operation that cannot wait.
static void write_by_system_calls(uint64_t* state) {
  const int input = open("input", O_RDONLY);
  for (uint64_t* word = state + 2; word < state + words; word += words / 48) {
    const uint32_t before = word[1];
    if (pread(input, word, sizeof *word, before % 4096) != sizeof *word ||
        syscall(SYS_futex, &size, FUTEX_WAKE_OP_PRIVATE, 0, 0, word + 1,
                FUTEX_OP(FUTEX_OP_ADD, 1, FUTEX_OP_CMP_EQ, 0)) != 0 ||
        (uint32_t)word[1] != before + 1)
      abort();
  }
  close(input);
}

static uint64_t pass_through_pipe(uint64_t word) {
  static int ends[2];
  if (ends[1] == 0 && pipe(ends) != 0) abort();
  if (write(ends[1], &word, sizeof word) != sizeof word) abort();
  struct pollfd readable = {.fd = ends[0], .events = POLLIN};
  if (has("polls") && poll(&readable, 1, -1) != 1) abort();
  if (read(ends[0], &word, sizeof word) != sizeof word) abort();
  return word;
}

static bool is_in_burst(void) {
  int is_due = access("burst", F_OK) == 0;
  MPI_Bcast(&is_due, 1, MPI_INT, 0, MPI_COMM_WORLD);
  return is_due;
}

// From when the file "burst" appears.
static void exchange_large(void) {
  if (!is_in_burst()) return;
  char* const buffer = calloc(2, large_bytes);
  MPI_Sendrecv(buffer, large_bytes, MPI_CHAR, (rank + 1) % size, 2, buffer + large_bytes,
               large_bytes, MPI_CHAR, MPI_ANY_SOURCE, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  free(buffer);
}

static uint64_t misbehave_as_twin(uint64_t* state) {
  if (has("crashes")) abort();
  if (has("exits")) exit(3);
  if (has("diverges")) MPI_Send(state, 5, MPI_UINT64_T, 0, 7, MPI_COMM_WORLD);
  while (has("grows")) memset(allocate(), 1, words * sizeof *state);
  while (has("hangs")) pause();
  if (has("errs-once")) state[words / 2] = 0;
  return has("errs");
}

static uint64_t* advance(uint64_t* state, long step) {
  uint64_t input = has("threads") ? exchange_on_two_threads(state[1]) : exchange(state[1], 0);
  if (has("files")) input += use_files(step);
  if (has("pipe")) input = pass_through_pipe(input);
  if (has("kernel-writes")) write_by_system_calls(state);
  if (has("large")) exchange_large();
  if (has("peaks") || (has("peaks-in-bursts") && (step == 0 || is_in_burst())))
    munmap(memset(allocate_bytes(peak_bytes), 1, peak_bytes), peak_bytes);
  if (is_twin()) input += misbehave_as_twin(state);
  uint64_t* const next = has("allocates") ? allocate() : state;
#pragma omp parallel for
  for (long i = 0; i < words; ++i) next[i] = (state[i] ^ input) * 6364136223846793005U + 1;
  if (next != state) munmap(state, words * sizeof *state);
  return next;
}

int main(int argc, char** argv) {
  habits = argv + 1;
  int provided = 0;
  MPI_Init_thread(&argc, &argv, has("threads") ? MPI_THREAD_MULTIPLE : MPI_THREAD_FUNNELED,
                  &provided);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  const long steps = getenv("STEPS") != NULL ? atol(getenv("STEPS")) : -1;
  uint64_t* state = allocate();
  for (long i = 0; i < words; ++i) state[i] = i * 2654435761U + rank;
  long step = 0;
  for (int stop = 0; !stop; MPI_Bcast(&stop, 1, MPI_INT, 0, MPI_COMM_WORLD)) {
    state = advance(state, step++);
    if (rank == 0 && step == 2) puts("running");
    if (rank == 0) fflush(stdout);
    if (rank == 0 && steps < 0) usleep(20000);
    stop = steps < 0 ? rank == 0 && access("stop", F_OK) == 0 : step == steps;
  }
  uint64_t digest = 0, total = 0;
  for (long i = 0; i < words; ++i) digest = digest * 31 + state[i];
  MPI_Reduce(&digest, &total, 1, MPI_UINT64_T, MPI_SUM, 0, MPI_COMM_WORLD);
  if (rank == 0) printf("%ld %016lx\n", step, total);
  return MPI_Finalize();
}
