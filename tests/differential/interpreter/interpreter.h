// Runs a program of the differential fuzzer, and logs what each operation observes.
//
// A line of a program is `PROCESS.THREAD OPERATION ARGUMENT...`. Operations run one at a time. Each
// is safe in every state, so any line can be deleted. None may log a value that can differ between
// two undisturbed runs, such as an address, a time, a pid or an inode number; it logs relations
// between them.
#pragma once

#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <signal.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define COUNT(array) ((int)(sizeof(array) / sizeof *(array)))

enum { page = 4096, slots = 8, timeout_seconds = 60, family_size = 4, line_bytes_max = 1024 };

typedef void (*Operation)(void);
void register_operation(const char* name, Operation operation);

#define OPERATION(name)                                            \
  static void run_##name(void);                                    \
  __attribute__((constructor)) static void register_##name(void) { \
    register_operation(#name, run_##name);                         \
  }                                                                \
  static void run_##name(void)

// Forgets, in a new child, what a fork does not inherit or must not share. One for each file.
#define AFTER_FORK                                                     \
  static void after_fork(void);                                        \
  __attribute__((constructor)) static void register_after_fork(void) { \
    pthread_atfork(NULL, NULL, after_fork);                            \
  }                                                                    \
  static void after_fork(void)

const char* current_line(void);
void set_current_line(const char* line);

// The arguments of the current operation, from 0.
const char* word(int index);
bool word_is(int index, const char* text);
long number(int index);       // as in 12, 0644 or O_RDWR|O_CREAT
const char* path(int index);  // a leading $VARIABLE is expanded
long constant_named(const char* name);

// The log.
void say(const char* format, ...) __attribute__((format(printf, 1, 2)));
long say_result(long result);  // the value, or the name of errno if it is negative
bool say_failure(bool failed);
void flush_log(void);
_Noreturn void give_up(const char* why);

void fill(void* memory, size_t bytes, uint64_t seed);
uint64_t digest(uint64_t so_far, const void* memory, size_t bytes);
double seconds_on(clockid_t clock);

// Runs `body` in a child process, and logs how that ended.
void in_child(Operation body);

// descriptors.c
typedef enum { kind_file, kind_channel, kind_event } DescriptorKind;
int descriptor_in(long slot);  // -1 if there is none
// A new descriptor; -1 unless the slot holds a regular file.
int slot_to_map(long slot, bool opens_anew);
void keep_descriptor(long slot, int descriptor, DescriptorKind kind);
bool is_same_file(const struct stat* one, const struct stat* other);
void say_slots_of(const struct stat* status);
void say_descriptors(void);

// tree.c
void say_status(const struct stat* status);
void say_trees(void);
void take_snapshot(void);
void compare_with_snapshot(void);

// memory.c
void catch_faults(void);
void say_memory(void);

// signals.c
void prepare_signals(void);
void say_deliveries(void);
void say_signal_state(void);

// threads.c
void run_on_thread(long thread, Operation operation);
bool find_thread(long thread, pthread_t* found);
bool is_main_thread(void);
void say_threads(void);

// processes.c
void remember_process(void);
void say_process(void);
void say_whether_new(pid_t child);

// family.c
void run_in_process(long process, Operation operation);  // or in this one, if that is not running
int process_with_pid(pid_t pid);                         // -1 if there is none
void say_family(void);
