// One table gives the command line its names, its defaults and its help.
#include "options.h"

#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "job.h"

Options options;

typedef enum { flag, count, real, path } Kind;

typedef struct {
  const char* name;
  Kind kind;
  void* value;
  const char* preset;
  const char* help;
} Option;

static const Option table[] = {
    {"--steps", count, &options.steps, NULL, "steps to take; 100 unless --until is given"},
    {"--until", path, &options.until_file, NULL, "stop once this file appears, or on SIGUSR1"},
    {"--seed", count, &options.seed, "1", "another seed gives other state and messages"},
    {"--state", count, &options.state_bytes, "1M", "bytes of state in each rank"},
    {"--heavy-ranks", count, &options.heavy_ranks, "0", "the first N ranks hold other state"},
    {"--heavy-state", count, &options.heavy_bytes, "1.5G", "that many bytes"},
    {"--rewrite", real, &options.rewritten_share, "1", "share of the state rewritten each step"},
    {"--wander", flag, &options.wander, NULL, "rewrite another part each step"},
    {"--smooth", flag, &options.smooth, NULL, "a smooth field instead of incompressible state"},
    {"--huge-pages", flag, &options.huge_pages, NULL, "ask for huge pages for the state"},
    {"--reallocate", flag, &options.reallocate, NULL, "allocate the state anew in each step"},
    {"--shared-window", flag, &options.shared_window, NULL, "keep the state in a shared window"},
    {"--divisions", count, &options.divisions, "0", "in a chain, amid the rewriting of a step"},
    {"--heavy-work", real, &options.heavy_work, "1", "times as many in the --heavy-ranks"},
    {"--digest-only", flag, &options.digest_only, NULL, "the same output with no state or pacing"},
    {"--neighbours", count, &options.neighbours, "6", "even; they repeat if the job is too small"},
    {"--fewest", count, &options.fewest_neighbours, NULL, "vary the neighbours down to N"},
    {"--hubs", count, &options.hubs, NULL, "a halo goes only to or from the last N ranks"},
    {"--messages", count, &options.messages, "1", "messages to each neighbour in a step"},
    {"--min-size", count, &options.min_bytes, "64", "smallest message, 24 bytes at least"},
    {"--max-size", count, &options.max_bytes, "4K", "largest message; each octave is as likely"},
    {"--mostly-small", flag, &options.mostly_small, NULL, "each octave half as likely as the last"},
    {"--busy-ranks", count, &options.busy_ranks, "0", "the first N ranks have more traffic"},
    {"--busy-factor", count, &options.busy_factor, "10", "that many times more"},
    {"--sinks", count, &options.sinks, "0", "the last N ranks only receive; the rest only send"},
    {"--window", count, &options.window_steps, "1", "steps for which a send may stay unfinished"},
    {"--wildcard", flag, &options.wildcard, NULL, "receive from MPI_ANY_SOURCE"},
    {"--threads", count, &options.threads, "1", "threads in a rank that call MPI at once"},
    {"--reduce-every", count, &options.reduce_every, "10", "steps between global reductions"},
    {"--reduce-size", count, &options.reduce_bytes, "24", "bytes in a reduction"},
    {"--large", count, &options.large_bytes, "0", "bytes of a large message to the next rank"},
    {"--large-every", count, &options.large_every, "1", "steps between large messages"},
    {"--alltoall", flag, &options.alltoall, NULL, "one MPI_Alltoall before the first step"},
    {"--every-pair", flag, &options.every_pair, NULL, "then a message between every two ranks"},
    {"--late-pairs", count, &options.late_pairs, "0", "after the last step, talk to N far ranks"},
    {"--rate", real, &options.messages_per_second, "0", "most messages a second a rank; 0: no cap"},
    {"--tune-rate", real, &options.tuned_messages_per_second, "0", "as --rate, by fixed work"},
    {"--compute", real, &options.compute_seconds, "0", "seconds of CPU work in each step"},
    {"--silent-while", path, &options.silent_file, NULL, "no MPI calls while this file exists"},
    {"--silent-rank", count, &options.silent_rank, "0", "the rank that computes meanwhile"},
    {"--progress", count, &options.progress_every, "1000", "steps between lines of output"},
    {"--all-print", flag, &options.all_print, NULL, "every rank prints, not rank 0 alone"},
    {"--record", path, &options.record_directory, NULL, "record all messages in this directory"},
    {"--ticks", path, &options.ticks_directory, NULL, "count in this directory while a rank runs"},
    {"--step-times", path, &options.step_times_file, NULL, "write when each step ended here"},
    {"--flush-every", real, &options.flush_seconds, "0.05", "seconds between writes of step times"},
    {"--timed-rank", count, &options.timed_rank, "0", "the rank whose steps are timed"},
    {"--report-waiting", flag, &options.report_waiting, NULL,
     "the last rank's share of time in MPI"},
};
static const Option* const table_end = table + sizeof table / sizeof *table;

_Noreturn static void leave(int status) {
  int has_mpi;
  MPI_Initialized(&has_mpi);
  if (has_mpi) MPI_Finalize();
  exit(status);
}

static void require(bool holds, const char* subject, const char* complaint) {
  if (holds) return;
  if (job.rank == 0) fprintf(stderr, "traffic: %s %s; see --help\n", subject, complaint);
  leave(2);
}

static void print_help(void) {
  static const char* const placeholders[] = {"", "N", "X", "PATH"};
  puts("traffic: synthetic state and checked messages. Numbers may end in K, M or G (10^3...).");
  for (const Option* option = table; option < table_end; option++) {
    printf("  %-14s %-4s  %s", option->name, placeholders[option->kind], option->help);
    if (option->preset) printf(" (%s)", option->preset);
    putchar('\n');
  }
}

static double parse_number(const Option* option, const char* text) {
  char* end;
  double number = strtod(text, &end);
  const double scale = *end == 'K' ? 1e3 : *end == 'M' ? 1e6 : *end == 'G' ? 1e9 : 1;
  require(end > text && end[scale > 1] == '\0' && number >= 0, option->name, "needs a number");
  return number * scale;
}

static void assign(const Option* option, const char* text) {
  require(text != NULL, option->name, "needs a value");
  if (option->kind == path) *(const char**)option->value = text;
  if (option->kind == real) *(double*)option->value = parse_number(option, text);
  if (option->kind == count) *(uint64_t*)option->value = parse_number(option, text) + 0.5;
}

static const Option* find_option(const char* name) {
  if (strcmp(name, "--help") == 0) {
    if (job.rank == 0) print_help();
    leave(0);
  }
  const Option* option = table;
  while (option < table_end && strcmp(option->name, name) != 0) option++;
  require(option < table_end, name, "is not an option");
  return option;
}

static void validate(void) {
  const uint64_t ranks = job.size;
  require(options.neighbours % 2 == 0, "--neighbours", "must be even");
  require(options.fewest_neighbours <= options.neighbours, "--fewest", "exceeds --neighbours");
  require(options.min_bytes <= options.max_bytes, "--min-size", "must not exceed --max-size");
  require(options.rewritten_share <= 1, "--rewrite", "must be from 0 to 1");
  require(options.sinks < ranks, "--sinks", "must leave a rank that sends");
  require(!(options.digest_only && options.smooth), "--digest-only", "does not work with --smooth");
  require(options.threads > 0, "--threads", "must be 1 or more");
  require(options.timed_rank < ranks, "--timed-rank", "must be a rank of the job");
  require(options.messages && options.busy_factor && options.window_steps,
          "--messages, --busy-factor and --window", "must be 1 or more");
  require(options.reduce_every && options.large_every && options.progress_every,
          "--reduce-every, --large-every and --progress", "must be 1 or more");
}

bool asks_for_threads(int argc, char** argv) {
  for (int i = 1; i < argc; i++) {
    if (strcmp(argv[i], "--threads") == 0) return true;
  }
  return false;
}

void parse_options(int argc, char** argv) {
  for (const Option* option = table; option < table_end; option++) {
    if (option->preset) assign(option, option->preset);
  }
  for (int i = 1; i < argc; i++) {
    const Option* option = find_option(argv[i]);
    if (option->kind == flag) {
      *(bool*)option->value = true;
    } else {
      assign(option, argv[++i]);
    }
  }
  if (options.steps == 0) options.steps = options.until_file ? UINT64_MAX : 100;
  if (options.digest_only) {
    options.messages_per_second = options.tuned_messages_per_second = options.compute_seconds = 0;
  }
  validate();
}
