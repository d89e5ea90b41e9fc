// The generator's settings. `traffic --help` says what each one means.
#pragma once

#include <stdbool.h>
#include <stdint.h>

typedef struct {
  uint64_t steps;
  const char* until_file;
  uint64_t seed;

  uint64_t state_bytes;
  uint64_t heavy_ranks;
  uint64_t heavy_bytes;
  double rewritten_share;
  bool wander;
  bool smooth;
  bool huge_pages;
  bool reallocate;
  bool shared_window;
  uint64_t divisions;
  double heavy_work;
  bool digest_only;

  uint64_t neighbours;
  uint64_t fewest_neighbours;
  uint64_t hubs;
  uint64_t messages;
  uint64_t min_bytes;
  uint64_t max_bytes;
  bool mostly_small;
  uint64_t busy_ranks;
  uint64_t busy_factor;
  uint64_t sinks;
  uint64_t window_steps;
  bool wildcard;
  uint64_t threads;

  uint64_t reduce_every;
  uint64_t reduce_bytes;
  uint64_t large_every;
  uint64_t large_bytes;
  bool alltoall;
  bool every_pair;
  uint64_t late_pairs;

  double messages_per_second;
  double tuned_messages_per_second;
  double compute_seconds;
  const char* silent_file;
  uint64_t silent_rank;

  uint64_t progress_every;
  bool all_print;
  const char* record_directory;
  const char* ticks_directory;
  const char* step_times_file;
  double flush_seconds;
  uint64_t timed_rank;
  bool report_waiting;
} Options;

extern Options options;

// Whether MPI must be started for several threads, which is asked before the options are parsed.
bool asks_for_threads(int argc, char** argv);

// Fills `options`, or ends the job with status 2.
void parse_options(int argc, char** argv);
