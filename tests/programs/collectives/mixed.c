// mixed SEED CASES COUNT_BITS ROUNDS [threads|rewrites]: repeats random collectives on several
// communicators. Each must give the bits that the MPI library's own gave at the start. With 0
// rounds it goes on until the file `stop` exists.
#include <pthread.h>
#include <unistd.h>

#include "cases.h"

enum { variants = 3, comm_count = 4, threads_max = 3, state_words = 3 << 20 };

static int world_rank, case_count, count_bits, rounds;
static uint64_t* rewritten;  // depends on every result, so a twin must get them all right

typedef struct {
  uint64_t seed;
  MPI_Comm comms[comm_count];
  int prints;
} Worker;

static void make_communicators(MPI_Comm* comms) {
  MPI_Comm_dup(MPI_COMM_WORLD, &comms[0]);
  MPI_Comm_split(MPI_COMM_WORLD, 0, world_rank * 5 % 7, &comms[1]);
  MPI_Comm_split(MPI_COMM_WORLD, world_rank % 2, -world_rank, &comms[2]);
  MPI_Comm_split(MPI_COMM_WORLD, world_rank == 1, 0, &comms[3]);
}

static uint64_t run_round(const Case* cases, uint64_t (*expected)[variants], int round) {
  uint64_t all = 0;
  for (int i = 0; i < case_count; i++) {
    const Case* const c = &cases[i];
    // A twin's log must fit through its link, however fast the machine is.
    if (rewritten && world_rank == 0) usleep(2000);
    const uint64_t digest = run_case(c, round % variants, 0);
    REQUIRE(digest == expected[i][round % variants],
            "rank %d, round %d, case %d: kind %d count %d type %d op %d in place %d values %d",
            world_rank, round, i, c->kind, c->count, c->type, c->op, c->in_place, c->values);
    all = 3 * all + digest;
  }
  return all;
}

static void* work(void* argument) {
  Worker* const worker = argument;
  Case* const cases = malloc(case_count * sizeof *cases);
  uint64_t(*const expected)[variants] = malloc(case_count * sizeof *expected);
  for (int i = 0; i < case_count; i++) {
    const int comm = draw(&worker->seed) % (comm_count + 2);
    cases[i] = draw_case(&worker->seed, worker->comms[comm < comm_count ? comm : 0], count_bits);
    for (int variant = 0; variant < variants; variant++)
      expected[i][variant] = run_case(&cases[i], variant, 1);
  }
  for (int round = 0, stops = 0; !stops; round++) {
    const uint64_t digest = run_round(cases, expected, round);
    for (int i = 0; rewritten && i < state_words; i++)
      rewritten[i] = rewritten[i] * 0x2545f4914f6cdd1d + digest + i;
    if (worker->prints && rounds == 0) printf("round %d\n", round);
    stops = rounds ? round + 1 == rounds : world_rank == 0 && access("stop", F_OK) == 0;
    MPI_Allreduce(MPI_IN_PLACE, &stops, 1, MPI_INT, MPI_MAX, worker->comms[0]);
  }
  free(cases);
  free(expected);
  return NULL;
}

int main(int argc, char** argv) {
  const char* const habit = argc > 5 ? argv[5] : "";
  const int thread_count = strcmp(habit, "threads") ? 1 : threads_max;
  int level;
  MPI_Init_thread(&argc, &argv, thread_count > 1 ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE, &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &world_rank);
  case_count = atoi(argv[2]), count_bits = atoi(argv[3]), rounds = atoi(argv[4]);
  if (!strcmp(habit, "rewrites")) rewritten = calloc(state_words, sizeof *rewritten);
  MPI_Type_create_resized(MPI_INT, 0, 2 * sizeof(int), &spaced_int);
  MPI_Type_commit(&spaced_int);
  Worker workers[threads_max];
  pthread_t threads[threads_max];
  for (int i = 0; i < thread_count; i++) {
    workers[i] = (Worker){.seed = atoi(argv[1]) * threads_max + i, .prints = i + world_rank == 0};
    make_communicators(workers[i].comms);
  }
  workers[0].comms[0] = MPI_COMM_WORLD;
  for (int i = 1; i < thread_count; i++) pthread_create(&threads[i], NULL, work, &workers[i]);
  work(&workers[0]);
  for (int i = 1; i < thread_count; i++) pthread_join(threads[i], NULL);
  MPI_Comm_free(&workers[0].comms[1]);  // the others are left to MPI_Finalize
  if (world_rank == 0) puts("ok");
  MPI_Finalize();
}
