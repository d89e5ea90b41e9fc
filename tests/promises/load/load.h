// The recorded MPI program. It judges nothing: it writes down what it sends and what it gets.
//
//   load KEY=VALUE...       see `options` below
//
// RECORDS/log.RANK has one line for each fact:
//   S LANE PEER NUMBER LENGTH HASH    a message was handed to MPI
//   R LANE PEER NUMBER LENGTH HASH    a message was received
//   V NAME STEP VALUE                 a value that any run with this seed must also see
//   F KIND BITS                       a floating-point sum; one kind always has the same terms
//   T COUNTER VALUE                   a ticket was drawn
//   E COUNTER VALUE                   a counter's last value
//   B NAME STEP HASH                  this version of a file is about to be synced
//   D STEP                            this step's restart file is synced, renamed and closed
//   L STEP                            the diary is synced up to this step
//   I OFFSET LENGTH HASH              a piece of standard input
//   G COUNT                           the signals that have arrived so far
//   J NUMBER                          a numbered signal has arrived
//   C PID                             the pid of a child
//   M KIBIBYTES                       the most memory that it has had on this node
//   U CLOCK USER FAULTS               its CPU time and usage so far
//   K STEP PID                        the pid of that step's shell
//   N NAME=DEVICE:INODE...            the numbers of files that exist at one time
//   O GREETING CPU...                 a variable from the launcher, and its CPUs
//   H FIRST SIZE                      the ranks that MPI_Comm_split_type puts on its node
//   A EXACT INEXACT                   the collectives of a step that did not reach the library
//   Y KIBIBYTES                       what a dense mapping has on huge pages
//   W                                 it has seen a file `halt` in its working directory
//   X WHAT                            a call has failed
//   Q LINES                           it fails on request, after so many lines of standard output
//   Z STEPS                           the end
// RECORDS/beat.RANK has a thread's heartbeats: NUMBER REALTIME NODE MONOTONIC PID HOST STEP.
#pragma once

#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <inttypes.h>
#include <mpi.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <sys/xattr.h>
#include <time.h>
#include <unistd.h>

typedef uint64_t u64;
enum { max_ranks = 64 };

extern struct options {
  long seed, steps;  // without steps, it runs until there is a file RECORDS/stop
  long mb, dirty;    // the state, and the percentage of it that each step rewrites
  long peak;         // MiB that some steps need besides
  long traffic;      // messages for each neighbour and step, on average
  long big;          // the longest message
  long pace;         // microseconds of sleep in each step
  long group;        // ranks that start on one node
  long linger;       // rank R lives on for R times as many milliseconds after MPI_Finalize
  const char *records, *with;
} options;

extern int rank, ranks;
extern _Atomic long step;
extern u64 digest;
extern FILE* record;

int with(const char* feature);
u64 mix(u64 a, u64 b);
u64 dice(u64 a, u64 b, u64 c);
static inline u64 next_word(u64 x) {
  return x * 6364136223846793005u + 1442695040888963407u;
}
void fill(void* to, size_t length, u64 x);
u64 hash(const void* from, size_t length);
u64 hash_of_file(const char* name);
void sync_directory(const char* name);
const char* path(const char* format, ...);
long nanoseconds(clockid_t clock);
void nap(long microseconds);
long incarnation(void);  // changes with each move

void note(const char* format, ...);
void value(const char* name, u64 x);
long checked(long result, int good, const char* call);
void need(bool holds, const char* what);  // or the rank ends
#define MPI(call)                                 \
  ({                                              \
    int r_ = MPI_##call;                          \
    checked(r_, r_ == MPI_SUCCESS, "MPI_" #call); \
  })
#define SYS(call)                               \
  ({                                            \
    long r_;                                    \
    while ((r_ = call) < 0 && errno == EINTR) { \
    }                                           \
    checked(r_, r_ >= 0, #call);                \
  })

struct lane {
  int id;
  MPI_Comm comm;
  u64 sent[max_ranks], digest;
};

// The parts of a run.
void* beat(void* unused);
void* exchange(void* lane);
void collectives(void), compute(void);
void renew_from_session(MPI_Comm* comm), end_session(void), giant_message(void);
void open_windows(void), one_sided(void), close_windows(void);
void files(void), sharing(void), parallel_io(void), locks(void);
void start_children(void), children(void), end_children(void);
void flood(void), passive_targets(void);
void peak(void), keep_secret(void), note_usage(void);
void file_traits(void), project(void), job_tmpdir(void), common_log(void);
void process_state(void), oddity(void), note_launch(void), stay_aloof(void);
u64 churn_memory(void), hash_memory(void);
void tend_estate(void), keep_diary(void), exchange_halos(void), use_device(void);
void mind_memory_errors(void);
void team_collectives(void), use_areas(void), look_for_children(void);
void write_by_system_calls(u64* state, size_t words);
void share_table(void), close_table(void), note_library(void);
void give_advice(void), exchange_cards(void), run_shell(void);
void keep_ledgers(void), close_ledgers(void), start_locking(void), stop_locking(void);

// For the main programs. run_step gives 0 after the last step.
void set_option(const char* word);
void begin_run(void), end_run(void);
int run_step(void);
void note_own_work(int64_t result);
