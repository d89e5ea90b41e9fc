// interfaces ROW:BYTES...: times calls of MPI, checks their answers, and prints `ROW:BYTES
// MICROSECONDS`. A figure is the slowest rank's, and the median of five blocks of calls. Roots take
// turns.
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define WORLD MPI_COMM_WORLD
#define REAL MPI_DOUBLE
enum { ranks_max = 4096, blocks = 5, window = 16, thread_count = 4, neighbours = 26, record = 32 };
static const double block_seconds = 0.02;

static int rank, size, peer, root, count;  // `count` numbers go to each receiver
static int counts[ranks_max], places[ranks_max];
static double *in, *out, *exposed;
static long calls;
static MPI_Datatype strided;
static MPI_Comm thread_comms[thread_count], team;
static MPI_Win win;
static MPI_File file;

// Small integers, whose sums are exact in any order.
static double value_of(int owner, long index) {
  return 3 * owner + index % 1021 + 1;
}

// ---- Steps.

static void exchange(MPI_Datatype type, int instances) {
  if (rank < peer) MPI_Send(in, instances, type, peer, 0, WORLD);
  MPI_Recv(out, instances, type, peer, 0, WORLD, MPI_STATUS_IGNORE);
  if (rank > peer) MPI_Send(in, instances, type, peer, 0, WORLD);
}

static void stream_on(MPI_Comm comm, long first) {
  MPI_Request requests[window];
  for (long i = 0; i < window; i++) {
    if (rank < peer) MPI_Isend(in + first + i * count, count, REAL, peer, 1, comm, &requests[i]);
    if (rank > peer) MPI_Irecv(out + first + i * count, count, REAL, peer, 1, comm, &requests[i]);
  }
  MPI_Waitall(window, requests, MPI_STATUSES_IGNORE);
  if (rank < peer) MPI_Recv(NULL, 0, REAL, peer, 2, comm, MPI_STATUS_IGNORE);
  if (rank > peer) MPI_Send(NULL, 0, REAL, peer, 2, comm);
}

static void* stream_in_thread(void* number) {
  for (int turn = 0; turn < 100; turn++)
    stream_on(thread_comms[(long)number], (long)number * window * count);
  return NULL;
}

static void threads(void) {
  pthread_t all[thread_count];
  for (long i = 0; i < thread_count; i++) pthread_create(&all[i], NULL, stream_in_thread, (void*)i);
  for (long i = 0; i < thread_count; i++) pthread_join(all[i], NULL);
}

static int neighbour(int number, int direction) {
  const int distance = number - neighbours / 2 + (number >= neighbours / 2);
  return (rank + neighbours * size + direction * distance) % size;
}

static void halo(void) {
  MPI_Request requests[2 * neighbours];
  for (int i = 0; i < neighbours; i++)
    MPI_Irecv(out + i * count, count, REAL, neighbour(i, -1), i, WORLD, &requests[i]);
  for (int i = 0; i < neighbours; i++)
    MPI_Isend(in + i * count, count, REAL, neighbour(i, 1), i, WORLD, &requests[neighbours + i]);
  MPI_Waitall(2 * neighbours, requests, MPI_STATUSES_IGNORE);
}

static void halo_and_sum(void) {
  static double one = 1, all;
  halo();
  MPI_Allreduce(&one, &all, 1, REAL, MPI_SUM, WORLD);
}

// The ranks compute for 325 microseconds, give or take some at random.
static void compute(double spread) {
  static unsigned short state[3];
  state[0] += rank;
  const double end = MPI_Wtime() + 325e-6 * (1 + spread * (2 * erand48(state) - 1));
  while (MPI_Wtime() < end) continue;
}

static int next_root(void) {
  return root = (root + 1) % size;
}

// clang-format off
static void pingpong(void) { exchange(REAL, count); }
static void strided_pingpong(void) { exchange(strided, 1); }
static void stream(void) { stream_on(WORLD, 0); }
static void even_step(void) { compute(0.1), halo_and_sum(); }
static void uneven_step(void) { compute(0.9), halo(); }
static void barrier(void) { MPI_Barrier(WORLD); }
static void bcast(void) { next_root(), MPI_Bcast(rank == root ? in : out, count, REAL, root, WORLD); }
static void reduce(void) { MPI_Reduce(in, out, count, REAL, MPI_SUM, next_root(), WORLD); }
static void reduce_to_0(void) { MPI_Reduce(in, out, count, REAL, MPI_SUM, root = 0, WORLD); }
static void reduce_bits(void) { MPI_Reduce(in, out, count, MPI_INT64_T, MPI_MAX, next_root(), WORLD); }
static void allreduce(void) { MPI_Allreduce(in, out, count, REAL, MPI_SUM, WORLD); }
static void reduce_scatter(void) { MPI_Reduce_scatter_block(in, out, count, REAL, MPI_SUM, WORLD); }
static void scan(void) { MPI_Scan(in, out, count, REAL, MPI_SUM, WORLD); }
static void gather(void) { MPI_Gather(in, count, REAL, out, count, REAL, next_root(), WORLD); }
static void gatherv(void) { MPI_Gatherv(in, count, REAL, out, counts, places, REAL, next_root(), WORLD); }
static void scatter(void) { MPI_Scatter(in, count, REAL, out, count, REAL, next_root(), WORLD); }
static void scatterv(void) { MPI_Scatterv(in, counts, places, REAL, out, count, REAL, next_root(), WORLD); }
static void allgather(void) { MPI_Allgather(in, count, REAL, out, count, REAL, WORLD); }
static void allgatherv(void) { MPI_Allgatherv(in, count, REAL, out, counts, places, REAL, WORLD); }
static void alltoall(void) { MPI_Alltoall(in, count, REAL, out, count, REAL, WORLD); }
static void alltoallv(void) { MPI_Alltoallv(in, counts, places, REAL, out, counts, places, REAL, WORLD); }
static void put(void) { MPI_Put(in, count, REAL, peer, 0, count, REAL, win), MPI_Win_flush(peer, win); }
static void get(void) { MPI_Get(out, count, REAL, peer, 0, count, REAL, win), MPI_Win_flush(peer, win); }
static void write_all(void) { MPI_File_write_at_all(file, 0, in, count, REAL, MPI_STATUS_IGNORE); }
static void read_all(void) { MPI_File_read_at_all(file, 0, out, count, REAL, MPI_STATUS_IGNORE); }
static void write_shared(void) { MPI_File_write_shared(file, in, count, REAL, MPI_STATUS_IGNORE); }
// clang-format on

static void accumulate(void) {
  MPI_Accumulate(in, count, REAL, peer, 0, count, REAL, MPI_SUM, win);
  MPI_Win_flush(peer, win);
}

// A receiver that reads its sender's own buffer finds unchanged data in its cache. Here it cannot.
static void new_alltoall(void) {
  for (long i = 0; i < (long)count * size; i += 8) in[i] = value_of(rank, i);
  alltoall();
}

static void iallreduce(void) {
  MPI_Request request;
  MPI_Iallreduce(in, out, count, REAL, MPI_SUM, WORLD, &request);
  MPI_Wait(&request, MPI_STATUS_IGNORE);
}

// Whatever a communicator's first calls cost weighs most here.
static void short_lived(void) {
  MPI_Comm comm;
  MPI_Comm_dup(WORLD, &comm);
  for (int call = 0; call < 100; call++) MPI_Allreduce(in, out, count, REAL, MPI_SUM, comm);
  MPI_Comm_free(&comm);
}

// Three teams of unequal size, whose members are spread over the nodes.
static int team_of(int member) {
  return (member % 7 > 0) + (member % 7 > 2);
}

// A few pairs exchange far more than the rest, and the buffers are written anew in each step.
static int skewed_count(int from, int to) {
  const int rarity = 1 + (7 * from + 13 * to) % 31;
  return 1 + (count - 1) / (rarity * rarity);
}

static void skewed_teams(void) {
  static int incoming[ranks_max];
  static double one = 1, all;
  for (int other = 0, member = 0; other < size; other++) {
    if (team_of(other) != team_of(rank)) continue;
    counts[member] = skewed_count(rank, other), incoming[member] = skewed_count(other, rank);
    for (int i = 0; i < counts[member]; i += 8)
      in[places[member] + i] = value_of(rank, places[member] + i);
    member++;
  }
  MPI_Alltoallv(in, counts, places, REAL, out, incoming, places, REAL, team);
  MPI_Allreduce(&one, &all, 1, REAL, MPI_SUM, team);
}

// ---- Checks of the last step.

static int holds(const double* numbers, long length, int owner, long first) {
  for (long i = 0; i < length; i++) {
    if (numbers[i] != value_of(owner, first + i)) return 0;
  }
  return 1;
}

static int holds_sum(int owners, long first) {
  for (long i = 0; i < count; i++) {
    if (out[i] != owners * (value_of(0, first + i) + value_of(owners - 1, first + i)) / 2) return 0;
  }
  return 1;
}

static int holds_all(long first) {
  for (int owner = 0; owner < size; owner++) {
    if (!holds(out + (long)owner * count, count, owner, first)) return 0;
  }
  return 1;
}

static int has_halo(void) {
  for (int i = 0; i < neighbours; i++) {
    if (!holds(out + i * count, count, neighbour(i, -1), i * count)) return 0;
  }
  return 1;
}

static int has_part_of_team(void) {
  int own;
  MPI_Comm_rank(team, &own);
  for (int other = 0, member = 0; other < size; other++) {
    if (team_of(other) != team_of(rank)) continue;
    if (!holds(out + places[member++], skewed_count(other, rank), other, places[own])) return 0;
  }
  return 1;
}

// Short messages have blocks of one number, and long ones of a hundred.
static int strided_block(void) {
  return count < 100000 ? 1 : 100;
}

static int has_strided(void) {
  const int block = strided_block();
  for (long i = 0; i < count / block * 2L * block; i++) {
    if (out[i] != (i / block % 2 ? 0 : value_of(peer, i))) return 0;
  }
  return 1;
}

static int has_accumulated(void) {
  for (long i = 0; i < count; i++) {
    if (exposed[i] != value_of(rank, i) + calls * value_of(peer, i)) return 0;
  }
  return 1;
}

static int has_records(void) {
  long own = 0;
  for (long i = 0; i < calls * size; i++) {
    MPI_File_read_at(file, i * count * sizeof *out, out, count, REAL, MPI_STATUS_IGNORE);
    own += holds(out, count, rank, 0);
  }
  return own == calls;
}

// No rank leaves before rank 0 has made the file.
static int has_met(void) {
  if (rank == 0) fclose(fopen("met", "w"));
  barrier();
  FILE* const sign = fopen("met", "r");
  barrier();
  if (rank == 0) remove("met");
  return sign != NULL && fclose(sign) == 0;
}

// clang-format off
static int has_peers(void) { return holds(out, count, peer, 0); }
static int has_stream(void) { return rank < peer || holds(out, (long)window * count, peer, 0); }
static int has_streams(void) { return rank < peer || holds(out, thread_count * window * count, peer, 0); }
static int has_roots(void) { return rank == root || holds(out, count, root, 0); }
static int has_sum(void) { return holds_sum(size, 0); }
static int root_has_sum(void) { return rank != root || has_sum(); }
static int root_has_largest(void) { return rank != root || holds(out, count, size - 1, 0); }
static int has_part_of_sum(void) { return holds_sum(size, (long)rank * count); }
static int has_prefix_sum(void) { return holds_sum(rank + 1, 0); }
static int has_all(void) { return holds_all(0); }
static int root_has_all(void) { return rank != root || has_all(); }
static int has_part_of_roots(void) { return holds(out, count, root, (long)rank * count); }
static int has_part_of_all(void) { return holds_all((long)rank * count); }
static int has_put(void) { return holds(exposed, count, peer, 0); }
static int has_written(void) { return read_all(), holds(out, count, rank, 0); }
// clang-format on

// ---- Rows.

enum Needs {
  nothing,
  strided_type,
  teams,
  allocated_window,
  created_window,
  plain_file,
  interleaved_file
};
enum { each_rank = 0 };

typedef struct {
  const char* name;
  void (*step)(void);
  int (*check)(void);
  int receivers;
  enum Needs needs;
} Row;

static const Row rows[] = {
    {"pingpong", pingpong, has_peers, 1},
    {"stream", stream, has_stream, window},
    {"strided", strided_pingpong, has_strided, 2, strided_type},
    {"threads", threads, has_streams, (thread_count * window)},
    {"halo", halo, has_halo, neighbours},
    {"halo-and-sum", halo_and_sum, has_halo, neighbours},
    {"even-step", even_step, has_halo, neighbours},
    {"uneven-step", uneven_step, has_halo, neighbours},
    {"barrier", barrier, has_met, 1},
    {"bcast", bcast, has_roots, 1},
    {"reduce", reduce, root_has_sum, 1},
    {"reduce-to-0", reduce_to_0, root_has_sum, 1},
    {"reduce-integers", reduce_bits, root_has_largest, 1},
    {"allreduce", allreduce, has_sum, 1},
    {"iallreduce", iallreduce, has_sum, 1},
    {"short-lived", short_lived, has_sum, 1},
    {"reduce-scatter", reduce_scatter, has_part_of_sum, each_rank},
    {"scan", scan, has_prefix_sum, 1},
    {"gather", gather, root_has_all, each_rank},
    {"gatherv", gatherv, root_has_all, each_rank},
    {"scatter", scatter, has_part_of_roots, each_rank},
    {"scatterv", scatterv, has_part_of_roots, each_rank},
    {"allgather", allgather, has_all, each_rank},
    {"allgatherv", allgatherv, has_all, each_rank},
    {"alltoall", alltoall, has_part_of_all, each_rank},
    {"new-alltoall", new_alltoall, has_part_of_all, each_rank},
    {"alltoallv", alltoallv, has_part_of_all, each_rank},
    {"skewed-teams", skewed_teams, has_part_of_team, each_rank, teams},
    {"put", put, has_put, 1, allocated_window},
    {"get", get, has_peers, 1, allocated_window},
    {"accumulate", accumulate, has_accumulated, 1, allocated_window},
    {"get-created", get, has_peers, 1, created_window},
    {"write-all", write_all, has_written, 1, interleaved_file},
    {"read-all", read_all, has_written, 1, interleaved_file},
    {"write-shared", write_shared, has_records, 1, plain_file},
};

static void make_strided(int block, int stride) {
  MPI_Type_vector(count / block, block, stride, REAL, &strided);
  MPI_Type_commit(&strided);
}

static void prepare(enum Needs needs) {
  const MPI_Aint bytes = count * sizeof *in;
  if (needs == strided_type) make_strided(strided_block(), 2 * strided_block());
  if (needs == teams) MPI_Comm_split(WORLD, team_of(rank), rank, &team);
  if (needs == allocated_window) {
    MPI_Win_allocate((bytes + 63) / 64 * 64, sizeof *in, MPI_INFO_NULL, WORLD, &exposed, &win);
    memcpy(exposed, in, bytes);
  }
  if (needs == created_window) MPI_Win_create(in, bytes, sizeof *in, MPI_INFO_NULL, WORLD, &win);
  if (needs == allocated_window || needs == created_window) MPI_Win_lock_all(0, win);
  const int mode = MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE;
  if (needs >= plain_file) MPI_File_open(WORLD, "records", mode, MPI_INFO_NULL, &file);
  if (needs != interleaved_file) return;
  make_strided(record, record * size);
  MPI_Datatype tile;
  MPI_Type_create_resized(strided, 0, count / record * record * sizeof *in * size, &tile);
  MPI_Type_commit(&tile);
  MPI_File_set_view(file, rank * record * sizeof *in, REAL, tile, "native", MPI_INFO_NULL);
  write_all();
}

static double seconds_of_call(const Row* row, long repeats) {
  MPI_Barrier(WORLD);
  double seconds = -MPI_Wtime();
  for (long i = 0; i < repeats; i++) row->step();
  seconds += MPI_Wtime();
  calls += repeats;
  MPI_Allreduce(MPI_IN_PLACE, &seconds, 1, REAL, MPI_MAX, WORLD);
  return seconds / repeats;
}

static int compare(const void* left, const void* right) {
  return (*(double*)left > *(double*)right) - (*(double*)left < *(double*)right);
}

// Each block is sized by the one before, so that slow first calls do not leave all blocks short.
static double median_seconds(const Row* row) {
  double last = seconds_of_call(row, 2), times[blocks];
  for (int block = -3; block < blocks; block++) {
    last = seconds_of_call(row, 1 + (block < 0 ? 0.5 : 1) * block_seconds / last);
    if (block >= 0) times[block] = last;
  }
  qsort(times, blocks, sizeof *times, compare);
  return times[blocks / 2];
}

static void measure(const Row* row, const char* title) {
  const size_t length = (size_t)count * (row->receivers == each_rank ? size : row->receivers) + 1;
  in = malloc(length * sizeof *in), out = calloc(length, sizeof *out), calls = 0;
  for (size_t i = 0; i < length; i++) in[i] = value_of(rank, i);
  for (int i = 0; i < size; i++) counts[i] = count, places[i] = i * count;
  prepare(row->needs);
  const double seconds = median_seconds(row);
  memset(out, 0, length * sizeof *out);
  seconds_of_call(row, 1);
  const int has_window = row->needs == allocated_window || row->needs == created_window;
  if (has_window) MPI_Win_unlock_all(win);
  if (!row->check()) {
    fprintf(stderr, "%s: rank %d has a wrong answer\n", title, rank);
    MPI_Abort(WORLD, 1);
  }
  if (row->needs == teams) MPI_Comm_free(&team);
  if (has_window) MPI_Win_free(&win);
  if (row->needs >= plain_file) MPI_File_close(&file);
  free(in), free(out);
  if (rank == 0) printf("%s %.4g\n", title, 1e6 * seconds), fflush(stdout);
}

int main(int argc, char** argv) {
  const int has_threads = argc > 1 && strncmp(argv[1], "threads", strlen("threads")) == 0;
  int level;
  MPI_Init_thread(&argc, &argv, has_threads ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE, &level);
  MPI_Comm_rank(WORLD, &rank);
  MPI_Comm_size(WORLD, &size);
  peer = (rank + size / 2) % size;
  for (int i = 0; has_threads && i < thread_count; i++) MPI_Comm_dup(WORLD, &thread_comms[i]);
  for (int word = 1; word < argc; word++) {
    char name[32] = "";
    sscanf(argv[word], "%31[^:]:%d", name, &count);
    count /= sizeof *in;
    for (size_t i = 0; i < sizeof rows / sizeof *rows; i++) {
      if (strcmp(rows[i].name, name) == 0) measure(&rows[i], argv[word]);
    }
  }
  MPI_Finalize();
}
