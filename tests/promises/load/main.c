// The standard streams, and the run.
#include "load.h"

static atomic_long signals;
static void count_signal(int number) {
  signals += number > 0;
}

// ---- Standard streams

static void input(void) {
  static long offset;
  char block[2048];
  size_t got = fread(block, 1, 1 + dice(27, 0, 0) % sizeof block, stdin);
  note("I %ld %zu %" PRIx64 "\n", offset, got, hash(block, got));
  offset += got;
}

static long lines[2];

static void output(void) {
  int loud = with("loud");
  for (int i = loud ? dice(28, rank, 0) % 12 : 0; i >= 0; i--) {
    int to_error = dice(29, rank, i) % 5 == 0;
    int width = dice(30, rank, i) % (loud && dice(31, rank, i) % 30 == 0 ? 20000 : 60);
    static char line[21000];
    int length = sprintf(line, "@%d %ld %ld %016" PRIx64 " %0*d.\n", rank, lines[to_error]++, step,
                         digest, width, 0);
    fwrite(line, 1, length, to_error ? stderr : stdout);
  }
  fflush(stdout);
}

// ---- The run

static void fail_if_asked(void) {
  char how = 0;
  if (readlink(path("%s/fail.%d", options.records, rank), &how, 1) < 0) return;
  note("Q %ld\n", lines[0]);
  fflush(record);
  if (how == 'a') MPI_Abort(MPI_COMM_WORLD, 43);
  if (how == 'k') raise(SIGKILL);
  _exit(42);
}

static void read_options(char** words) {
  for (; *words; words++) {
    sscanf(*words, "seed=%ld", &options.seed), sscanf(*words, "steps=%ld", &options.steps);
    sscanf(*words, "mb=%ld", &options.mb), sscanf(*words, "dirty=%ld", &options.dirty);
    sscanf(*words, "traffic=%ld", &options.traffic), sscanf(*words, "big=%ld", &options.big);
    sscanf(*words, "pace=%ld", &options.pace), sscanf(*words, "linger=%ld", &options.linger);
    sscanf(*words, "group=%ld", &options.group);
    if (!strncmp(*words, "records=", 8)) options.records = *words + 8;
    if (!strncmp(*words, "with=", 5)) options.with = *words + 5;
  }
}

static int is_over(void) {
  int over = rank == 0 && (options.steps ? step + 1 >= options.steps
                                         : !access(path("%s/stop", options.records), F_OK));
  MPI(Bcast(&over, 1, MPI_INT, 0, MPI_COMM_WORLD));
  return over;
}

int main(int count, char** words) {
  read_options(words + 1);
  sigaction(SIGUSR2, &(struct sigaction){.sa_handler = count_signal, .sa_flags = SA_RESTART}, NULL);
  int level;
  MPI_Init_thread(&count, &words, with("threads") ? MPI_THREAD_MULTIPLE : MPI_THREAD_FUNNELED,
                  &level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  record = fopen(path("%s/log.%d", options.records, rank), "ae");
  if (!record || ranks > max_ranks) return 3;
  if (with("children")) start_children();
  pthread_t heart, second;
  pthread_create(&heart, NULL, beat, NULL);
  struct lane lanes[2] = {{.id = 0}, {.id = 1}};
  for (int i = 0; i < 2; i++) MPI(Comm_dup(MPI_COMM_WORLD, &lanes[i].comm));
  if (with("windows")) open_windows();

  digest = mix(options.seed, rank);
  for (long signals_noted = 0;; step++) {
    if (with("threads")) pthread_create(&second, NULL, exchange, &lanes[1]);
    exchange(&lanes[0]);
    if (with("threads")) pthread_join(second, NULL);
    digest = mix(digest, mix(lanes[0].digest, lanes[1].digest));
    compute();
    if (step % 4 == 0) collectives();
    if (with("windows")) one_sided();
    if (with("files")) files();
    if (with("sharing")) sharing();
    if (with("mpi-io") && step % 4 == 1) parallel_io();
    if (with("locks")) locks();
    if (with("children")) children();
    if (with("input") && rank == 0) input();
    output();
    if (signals != signals_noted) note("G %ld\n", signals_noted = signals);
    fflush(record);
    if (with("failing")) fail_if_asked();
    if (options.pace) usleep(dice(32, rank, 0) % (2 * options.pace));
    if (step % 4 == 3 && is_over()) break;
  }

  long steps = step + 1;
  MPI(Barrier(MPI_COMM_WORLD));
  if (with("windows")) close_windows();
  if (with("children")) end_children();
  step = -1;
  collectives();  // only ends the one that is pending
  MPI(Finalize());
  usleep(rank * options.linger * 1000);
  printf("@%d end %016" PRIx64, rank, digest);
  puts(".");
  note("G %ld\nZ %ld\n", signals, steps);
  fflush(record);
  return 0;
}
