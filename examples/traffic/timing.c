// Step times are on the real-time clock, so that they can be laid beside an operator's commands.
#include "timing.h"

#include <inttypes.h>
#include <math.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

#include "halo.h"
#include "job.h"
#include "message.h"
#include "options.h"

static const double catch_up_seconds = 0.002;

static FILE* times_file;
static double started_at;
static double step_ended_at;
static double flushed_at;
static double longest_step_seconds;
static double step_due_at;

static double seconds_on(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return (double)now.tv_sec + (double)now.tv_nsec * 1e-9;
}

static bool is_timed(void) {
  return (uint64_t)job.rank == options.timed_rank;
}

static void write_step_time(void) {
  if (!times_file) return;
  fprintf(times_file, "%" PRIu64 " %.6f\n", job.step, step_ended_at);
  if (step_ended_at - flushed_at < options.flush_seconds) return;
  fflush(times_file);
  flushed_at = step_ended_at;
}

void timing_start(void) {
  started_at = step_ended_at = seconds_on(CLOCK_REALTIME);
  if (!options.step_times_file || !is_timed()) return;
  times_file = fopen(options.step_times_file, "w");
  if (!times_file) fail("cannot create %s: %m", options.step_times_file);
  write_step_time();
}

// CPU time and not wall time, so that the work takes longer on a node that is short of CPU.
static void burn(double seconds) {
  const double end = seconds_on(CLOCK_THREAD_CPUTIME_ID) + seconds;
  volatile uint64_t scratch = 0;
  while (seconds_on(CLOCK_THREAD_CPUTIME_ID) < end) {
    for (int i = 0; i < 500; i++) scratch = mix(scratch, i);
  }
}

static bool must_be_silent(void) {
  return options.silent_file && (uint64_t)job.rank == options.silent_rank &&
         access(options.silent_file, F_OK) == 0;
}

void compute(void) {
  if (options.compute_seconds > 0) burn(options.compute_seconds);
  if (!must_be_silent()) return;
  fprintf(stderr, "traffic: rank %d computes without calling MPI\n", job.rank);
  while (must_be_silent()) burn(0.01);
}

// Makes up for a late wake-up but not for a stall: time that the job lost stays lost.
static void keep_pace(void) {
  const double now = seconds_on(CLOCK_MONOTONIC);
  const double period = (double)halo_messages_per_step() / options.messages_per_second;
  step_due_at = fmax(step_due_at + period, now - catch_up_seconds);
  if (step_due_at <= now) return;
  const struct timespec due = {(time_t)step_due_at, (long)(fmod(step_due_at, 1) * 1e9)};
  clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &due, NULL);
}

void end_step(void) {
  if (options.messages_per_second > 0 && job.rank < job.senders) keep_pace();
  if (!is_timed()) return;
  const double now = seconds_on(CLOCK_REALTIME);
  longest_step_seconds = fmax(longest_step_seconds, now - step_ended_at);
  step_ended_at = now;
  write_step_time();
}

void timing_finish(void) {
  if (!is_timed()) return;
  if (times_file && fclose(times_file) != 0) fail("cannot write the step times: %m");
  const double seconds = step_ended_at - started_at;
  fprintf(stderr, "traffic: mean step %.4f ms, longest %.4f ms, %.0f messages/s from rank %d\n",
          1e3 * seconds / (double)job.step, 1e3 * longest_step_seconds,
          (double)messages_sent() / seconds, job.rank);
}
