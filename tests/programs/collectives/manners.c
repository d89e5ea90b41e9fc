// manners NAME: what must hold round a collective, on a communicator that has been much used.
#include <fenv.h>
#include <pthread.h>
#include <unistd.h>

#include "cases.h"

enum { warm_calls = 300, large = 1 << 18 };
static int rank, size;
static double in[large], out[large], librarys[large];
#define WORLD MPI_COMM_WORLD

static void sum(int count, MPI_Comm comm) {
  MPI_Allreduce(in, out, count, MPI_DOUBLE, MPI_SUM, comm);
}

static void require_librarys_sum(int count, MPI_Comm comm) {
  sum(count, comm);
  LIBRARYS(Allreduce)(in, librarys, count, MPI_DOUBLE, MPI_SUM, comm);
  REQUIRE(memcmp(out, librarys, count * sizeof *out) == 0, "a sum of %d", count);
}

static void require_short_reduce_taken_over(void) {
  const long before = calls_left_to_library();
  for (int root = 0; root < size; root++) {
    long own[2] = {rank, -1}, total[2] = {0, 0};
    MPI_Reduce(own, total, 2, MPI_LONG, MPI_SUM, root, WORLD);
    REQUIRE(total[1] == (rank == root ? -size : 0), "a short sum of integers");
  }
  REQUIRE(calls_left_to_library() == before, "who does a short sum of integers");
}

static void require_taken_over(int last_kind) {
  require_short_reduce_taken_over();
  for (int kind = 0; kind <= last_kind; kind++) {
    for (int count = kind == reduce ? 30000 : 3; count <= 30000; count *= 100) {
      const Case c = {.kind = kind, .comm = WORLD, .count = count, .root = 1, .seed = 1};
      for (int call = 0; call < (count < 1000 ? 2 * warm_calls : 30); call++) run_case(&c, 0, 0);
      const long before = calls_left_to_library();
      run_case(&c, 0, 0);
      REQUIRE(calls_left_to_library() == before, "kind %d, count %d", kind, count);
    }
  }
}

static void taken_over(void) {
  require_taken_over(kinds - 1);
}

// The library's order for the other reductions may pair ranks of different nodes first.
static void taken_over_across(void) {
  require_taken_over(allreduce);
}

// Until the file `stop` exists. The library gets none of these sums, once their orders are learnt.
static void short_sums(void) {
  enum { count = 512, learning_calls = 20 };
  LIBRARYS(Allreduce)(in, librarys, count, MPI_DOUBLE, MPI_SUM, WORLD);
  for (int call = 0; call < learning_calls; call++) sum(count, WORLD);
  const long before = calls_left_to_library();
  for (int round = 0, stops = 0; !stops; round++) {
    for (int call = 0; call < 50; call++) {
      memset(out, 0, count * sizeof *out);
      sum(count, WORLD);
      REQUIRE(memcmp(out, librarys, count * sizeof *out) == 0, "a sum in round %d", round);
    }
    if (rank == 0) printf("round %d\n", round);
    stops = rank == 0 && access("stop", F_OK) == 0;
    MPI_Allreduce(MPI_IN_PLACE, &stops, 1, MPI_INT, MPI_MAX, WORLD);
    REQUIRE(calls_left_to_library() == before, "who sums in round %d", round);
  }
}

static void left_alone(void) {
  const long before = calls_left_to_library();
  sum(100, WORLD);
  MPI_Barrier(WORLD);
  REQUIRE(calls_left_to_library() == before + 2, "a sum and a barrier");
}

// Rank 1 joins each collective only when its neighbour, which is within it, has done its part.
static void progress(void) {
  for (int turn = 0; turn < 20; turn++) {
    MPI_Request requests[2] = {MPI_REQUEST_NULL, MPI_REQUEST_NULL};
    if (rank == 0) MPI_Irecv(librarys, large, MPI_DOUBLE, 1, 0, WORLD, &requests[0]);
    if (rank == 1) MPI_Ssend(in, large, MPI_DOUBLE, 0, 0, WORLD);
    MPI_Ibarrier(WORLD, &requests[1]);
    if (rank == 1) MPI_Wait(&requests[1], MPI_STATUS_IGNORE);
    turn % 2 ? (void)MPI_Barrier(WORLD) : sum(100, WORLD);
    for (int i = 0; i < 2; i++) MPI_Wait(&requests[i], MPI_STATUS_IGNORE);
  }
  int has_message;
  MPI_Iprobe(MPI_ANY_SOURCE, MPI_ANY_TAG, WORLD, &has_message, MPI_STATUS_IGNORE);
  REQUIRE(!has_message, "a probe after collectives");
}

// MPI does not promise it, but programs count on a small broadcast that does not wait.
static void eager(void) {
  for (int turn = 0; turn < 10000; turn++) {
    int word = turn;
    if (rank == 1) MPI_Recv(&word, 1, MPI_INT, 0, 0, WORLD, MPI_STATUS_IGNORE);
    MPI_Bcast(&word, 1, MPI_INT, 0, WORLD);
    if (rank == 0) MPI_Send(&word, 1, MPI_INT, 1, 0, WORLD);
  }
  if (rank == 1) MPI_Recv(NULL, 0, MPI_INT, 0, 0, WORLD, MPI_STATUS_IGNORE);
  for (int turn = 0; turn < 1000; turn++) {
    int word = rank == 0 ? turn : -1;
    MPI_Bcast(&word, 1, MPI_INT, 0, WORLD);
    REQUIRE(word == turn, "a broadcast far ahead of its receiver");
  }
  if (rank == 0) MPI_Send(NULL, 0, MPI_INT, 1, 0, WORLD);
  if (rank == 0) MPI_Recv(NULL, 0, MPI_INT, 1, 0, WORLD, MPI_STATUS_IGNORE);
  for (int turn = 0; turn < 1000; turn++) {
    int total = -1;
    MPI_Reduce(&turn, &total, 1, MPI_INT, MPI_SUM, 0, WORLD);
    REQUIRE(rank != 0 || total == turn * size, "a sum far ahead of its root");
  }
  if (rank == 1) MPI_Send(NULL, 0, MPI_INT, 0, 0, WORLD);
}

// Nor does it promise this.
static void probe(void) {
  for (int turn = 0; turn < 2000; turn++) {
    int word = turn, has_message = 1;
    if (rank == 1) MPI_Send(&word, 1, MPI_INT, 0, 0, WORLD);
    MPI_Barrier(WORLD);
    if (rank == 0 && turn > 0) MPI_Iprobe(1, 0, WORLD, &has_message, MPI_STATUS_IGNORE);
    REQUIRE(has_message, "a probe after a barrier, in turn %d", turn);
    if (rank == 0) MPI_Recv(&word, 1, MPI_INT, 1, 0, WORLD, MPI_STATUS_IGNORE);
  }
}

static void beside_fortran(void) {
  for (int turn = 1; turn <= 500; turn++) {
    double total = turn;
    MPI_Allreduce(MPI_IN_PLACE, &total, 1, MPI_DOUBLE, MPI_SUM, WORLD);
    MPI_Bcast(&total, 1, MPI_DOUBLE, 1, WORLD);
    MPI_Barrier(WORLD);
    REQUIRE(total == turn * size, "a sum with ranks in Fortran");
  }
}

// MPI-IO calls collectives from within the library. The ranks' numbers alternate in the file.
static void* use_file(void* opened) {
  MPI_File file = *(MPI_File*)opened;
  for (int turn = 0; turn < 100; turn++) {
    double back[8];
    MPI_File_write_at_all(file, 0, in + turn, 8, MPI_DOUBLE, MPI_STATUS_IGNORE);
    MPI_File_read_at_all(file, 0, back, 8, MPI_DOUBLE, MPI_STATUS_IGNORE);
    REQUIRE(memcmp(back, in + turn, sizeof back) == 0, "a collective read");
  }
  return NULL;
}

static void files(void) {
  MPI_Datatype spaced;
  MPI_Type_create_resized(MPI_DOUBLE, 0, size * sizeof(double), &spaced);
  MPI_Type_commit(&spaced);
  MPI_File file;
  MPI_File_open(WORLD, "numbers", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_File_set_view(file, rank * sizeof(double), MPI_DOUBLE, spaced, "native", MPI_INFO_NULL);
  // With MPI-IO in both threads, MPICH and Intel MPI hang under their own launchers too.
  pthread_t thread;
  pthread_create(&thread, NULL, use_file, &file);
  for (int call = 0; call < warm_calls; call++) require_librarys_sum(100, WORLD);
  pthread_join(thread, NULL);
  MPI_File_close(&file);
}

static void* sum_all_lengths(void* unused) {
  for (int count = 1; count <= 100000; count *= 10) {
    for (int call = 0; call < 30; call++) require_librarys_sum(count, WORLD);
  }
  return unused;
}

static void small_stack(void) {
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, 64 * 1024);
  pthread_t thread;
  REQUIRE(pthread_create(&thread, &attributes, sum_all_lengths, NULL) == 0, "a thread");
  pthread_join(thread, NULL);
}

#define REQUIRE_SAME_OUTPUT(name, ...)                                  \
  do {                                                                  \
    double* to = memcpy(out, in, sizeof in);                            \
    MPI_##name(__VA_ARGS__);                                            \
    to = memcpy(librarys, in, sizeof in);                               \
    LIBRARYS(name)(__VA_ARGS__);                                        \
    REQUIRE(memcmp(out, librarys, compared * sizeof *out) == 0, #name); \
  } while (0)

// Arguments that differ between ranks, or that only the libraries' lenience allows. It needs 4
// ranks.
static void oddities(void) {
  const int counts[] = {30000, 30000, 30000, 0};
  MPI_Datatype distant, uncommitted = MPI_DOUBLE;
  MPI_Type_create_hindexed_block(1, 1, (MPI_Aint[]){800}, MPI_DOUBLE, &distant);
  MPI_Type_commit(&distant);
  for (int turn = 0; turn < 40; turn++) {
    int compared = 200;
    REQUIRE_SAME_OUTPUT(Alltoall, rank == 1 ? to : in, 1, distant, to, 1, MPI_DOUBLE, WORLD);
    REQUIRE_SAME_OUTPUT(Allreduce, in, to, 100, MPI_OFFSET, turn % 2 ? MPI_MAX : MPI_MIN, WORLD);
#ifdef OPEN_MPI
    MPI_Type_contiguous(1, MPI_DOUBLE, &uncommitted);
#endif
    const double own = rank;
    MPI_Gather(&own, 1, MPI_DOUBLE, out, 1, uncommitted, 0, WORLD);
    REQUIRE(rank != 0 || out[3] == 3, "a gather into a datatype that is not committed");
#ifndef OPEN_MPI
    double blocks[4] = {-1, -1, -1, -1};
    MPI_Gather(&own, rank > 0, MPI_DOUBLE, blocks, 1, MPI_DOUBLE, 0, WORLD);
    REQUIRE(rank != 0 || (blocks[0] == -1 && blocks[3] == 3), "a root that gives no block");
#endif
    int roomy[3] = {-1, -1, -1};
    MPI_Scatter((int[]){0, 1, 2, 3}, 1, MPI_INT, roomy, 3, MPI_INT, 0, WORLD);
    REQUIRE(roomy[0] == rank && roomy[1] == -1, "a scatter with room to spare");
    compared = counts[rank];
    if (turn == 35) in[50000] = NAN;
    REQUIRE_SAME_OUTPUT(Reduce_scatter, rank == 3 ? (void*)in : MPI_IN_PLACE, to, counts,
                        MPI_DOUBLE, MPI_SUM, WORLD);
  }
}

static int class_of(int error) {
  MPI_Error_class(error, &error);
  return error;
}

#define REQUIRE_SAME_ERROR(name, ...)                                                              \
  do {                                                                                             \
    const int error = class_of(MPI_##name(__VA_ARGS__));                                           \
    REQUIRE(error != 0 && error == class_of(LIBRARYS(name)(__VA_ARGS__)), #name " " #__VA_ARGS__); \
  } while (0)

static void errors(void) {
  MPI_Comm_set_errhandler(WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  MPI_Datatype uncommitted;
  MPI_Type_contiguous(2, MPI_INT, &uncommitted);
  REQUIRE_SAME_ERROR(Barrier, MPI_COMM_NULL);
  // One rank's mistakes must not put it out of step.
  for (int turn = 0; turn < (rank == 1 ? warm_calls : 0); turn++) {
    REQUIRE_SAME_ERROR(Bcast, out, 1, MPI_INT, size, WORLD);
    REQUIRE_SAME_ERROR(Bcast, out, -1, MPI_INT, 0, WORLD);
    REQUIRE_SAME_ERROR(Bcast, out, 1, MPI_DATATYPE_NULL, 0, WORLD);
    REQUIRE_SAME_ERROR(Bcast, out, 1, uncommitted, 0, WORLD);
    REQUIRE_SAME_ERROR(Allreduce, in, out, 100, MPI_DOUBLE, MPI_BAND, WORLD);
    REQUIRE_SAME_ERROR(Allreduce, in, out, 100, MPI_DOUBLE, MPI_OP_NULL, WORLD);
    REQUIRE_SAME_ERROR(Allreduce, in, MPI_IN_PLACE, 100, MPI_DOUBLE, MPI_SUM, WORLD);
    REQUIRE_SAME_ERROR(Allreduce, out, out, 100, MPI_DOUBLE, MPI_SUM, WORLD);
    REQUIRE_SAME_ERROR(Reduce, in, out, large, MPI_DOUBLE, MPI_SUM, -7, WORLD);
    REQUIRE_SAME_ERROR(Alltoall, in, -1, MPI_INT, out, 1, MPI_INT, WORLD);
    REQUIRE_SAME_ERROR(Allgather, in, 1, MPI_INT, MPI_IN_PLACE, 1, MPI_INT, WORLD);
  }
  for (int call = 0; call < warm_calls; call++) require_librarys_sum(100, WORLD);
  int words[2] = {rank, rank};
  const int is_short = rank == size - 1;
  const int error = class_of(MPI_Bcast(words, is_short ? 1 : 2, MPI_INT, 0, WORLD));
  REQUIRE(words[0] == 0 && words[1] == (is_short ? rank : 0), "a short buffer's contents");
  REQUIRE(error == class_of(LIBRARYS(Bcast)(words, is_short ? 1 : 2, MPI_INT, 0, WORLD)),
          "a short buffer's error");
}

static void rounding(void) {
  for (int some = 0; some < 2; some++) {
    fesetround(some && rank != 2 ? FE_TONEAREST : FE_UPWARD);
    for (int call = 0; call < warm_calls; call++) require_librarys_sum(100 + call % 2, WORLD);
  }
  fesetround(FE_TONEAREST);
  feenableexcept(FE_INVALID | FE_OVERFLOW | FE_UNDERFLOW);
  for (int call = 0; call < warm_calls; call++) require_librarys_sum(77, WORLD);
}

static int count_shared_mappings(void) {
  FILE* const maps = fopen("/proc/self/maps", "r");
  int count = 0;
  for (char line[512]; fgets(line, sizeof line, maps);) count += strstr(line, "memfd:") != NULL;
  fclose(maps);
  return count;
}

static int sum_at_end(MPI_Comm comm, int key, void* value, void* state) {
  (void)key, (void)value, (void)state;
  require_librarys_sum(300, comm);
  return MPI_SUCCESS;
}

// A new communicator often gets the handle of the last one.
static void short_lived(void) {
  const int before = count_shared_mappings();
  MPI_Comm comms[40];
  int key;
  MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, sum_at_end, &key, NULL);
  for (int at_once = 1; at_once <= 40; at_once += at_once < 4 ? 1 : 36) {
    for (int i = 0; i < at_once; i++) {
      MPI_Comm_split(WORLD, rank == (i + at_once) % size, i % 2 ? rank : -rank, &comms[i]);
      if (rank % 2) MPI_Comm_set_attr(comms[i], key, NULL);
      for (int call = 0; call < 150; call++) sum(300, comms[i]);
      if (rank % 2 == 0) MPI_Comm_set_attr(comms[i], key, NULL);
    }
    for (int i = 0; i < at_once; i++) MPI_Comm_free(&comms[i]);
  }
  REQUIRE(count_shared_mappings() <= before + size,
          "the mappings of communicators that have ended");
}

int main(int argc, char** argv) {
  const int has_threads = strcmp(argv[1], "files") == 0 || strcmp(argv[1], "small-stack") == 0;
  int level = has_threads ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE;
  MPI_Init_thread(&argc, &argv, level, &level);
  MPI_Comm_rank(WORLD, &rank);
  MPI_Comm_size(WORLD, &size);
  uint64_t state = rank;
  for (int i = 0; i < large; i++) in[i] = draw_real(&state, 0);
  const int runs_on_all_ranks = strcmp(argv[1], "beside-fortran") != 0;
  for (int call = 0; runs_on_all_ranks && call < warm_calls; call++) sum(100, WORLD);
  const struct {
    const char* name;
    void (*run)(void);
  } tests[] = {{"taken-over", taken_over}, {"taken-over-across", taken_over_across},
               {"short-sums", short_sums}, {"left-alone", left_alone},
               {"progress", progress},     {"eager", eager},
               {"oddities", oddities},     {"beside-fortran", beside_fortran},
               {"files", files},           {"small-stack", small_stack},
               {"probe", probe},           {"errors", errors},
               {"rounding", rounding},     {"short-lived", short_lived}};
  for (size_t i = 0; i < sizeof tests / sizeof *tests; i++) {
    if (strcmp(tests[i].name, argv[1]) != 0) continue;
    tests[i].run();
    if (rank == 0) puts("ok");
  }
  MPI_Finalize();
}
