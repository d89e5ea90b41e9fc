// A traffic generator: plain MPI with the state and the messages of a large stencil code.
//
// Every message is checked when it arrives. Standard output depends on the settings, the number of
// ranks and the number of steps, and never on timing: a run that --until ended after N steps prints
// what a run with --steps N prints.
#include <inttypes.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

#include "halo.h"
#include "job.h"
#include "message.h"
#include "occasional.h"
#include "options.h"
#include "record.h"
#include "state.h"
#include "threads.h"
#include "ticks.h"
#include "timing.h"

static volatile sig_atomic_t signalled;

static void note_signal(int number) {
  signalled = number;
}

static bool asked_to_stop(void) {
  return job.rank == 0 && options.until_file &&
         (signalled || access(options.until_file, F_OK) == 0);
}

static void set_up(void) {
  if (options.until_file) signal(SIGUSR1, note_signal);
  job.senders = job.size - (int)options.sinks;
  job.steps = options.steps;
  job.digest = mix(options.seed, job.rank);
  record_open();
  ticks_start();
  state_create();
  messages_create();
  halo_create();
  occasional_create();
  threads_create();
  if (options.alltoall) talk_to_all();
  if (options.every_pair) talk_to_each();
  MPI_Barrier(MPI_COMM_WORLD);
  timing_start();
}

// One more step follows the agreement, and its messages tell the sinks.
static void reduce_and_agree_on_end(void) {
  if (reduce(asked_to_stop()) && job.step + 2 < job.steps) job.steps = job.step + 2;
}

static void take_step(void) {
  const bool sends = job.rank < job.senders;
  job.digest = mix(job.digest, state_advance(job.digest));
  compute();
  threads_begin_exchange();
  halo_exchange();
  threads_end_exchange();
  if (sends && options.large_bytes && job.step % options.large_every == 0) pass_large_message();
  if (sends && job.step % options.reduce_every == 0) reduce_and_agree_on_end();
  job.step++;
  end_step();
}

static void print_progress(void) {
  if (job.rank != 0 && !options.all_print) return;
  printf("rank %d step %" PRIu64 " %016" PRIx64 "\n", job.rank, job.step, job.digest);
}

static void print_result(void) {
  job.digest = mix(job.digest, state_digest());
  if (options.all_print) print_progress();
  uint64_t digest;
  MPI_Reduce(&job.digest, &digest, 1, MPI_UINT64_T, MPI_SUM, 0, MPI_COMM_WORLD);
  if (job.rank == 0) printf("steps %" PRIu64 "\ndigest %016" PRIx64 "\n", job.step, digest);
}

static void start_mpi(int* argc, char*** argv) {
  if (!asks_for_threads(*argc, *argv)) {
    MPI_Init(argc, argv);
    return;
  }
  int level;
  MPI_Init_thread(argc, argv, MPI_THREAD_MULTIPLE, &level);
  if (level != MPI_THREAD_MULTIPLE) fail("--threads needs MPI_THREAD_MULTIPLE");
}

int main(int argc, char** argv) {
  start_mpi(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &job.rank);
  MPI_Comm_size(MPI_COMM_WORLD, &job.size);
  setvbuf(stdout, NULL, _IOLBF, 0);
  parse_options(argc, argv);
  set_up();
  while (job.step < job.steps) {
    take_step();
    if (job.step == 1 || job.step % options.progress_every == 0) print_progress();
  }
  halo_finish();
  timing_finish();
  talk_to_far_ranks();
  record_close();
  print_result();
  state_destroy();
  MPI_Finalize();
}
