// What the standard says of MPI_Comm_split_type and shared windows. Its argument is the number of
// ranks on each node.
#include <pthread.h>
#include <stdint.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

#include "node.h"

static MPI_Info info_with(const char* key, const char* value) {
  MPI_Info info;
  MPI_Info_create(&info);
  MPI_Info_set(info, key, value);
  return info;
}

static void split_in_reverse_without_the_first(void) {
  MPI_Comm rest;
  MPI_Comm_split_type(MPI_COMM_WORLD, local == 0 ? MPI_UNDEFINED : MPI_COMM_TYPE_SHARED, -rank,
                      MPI_INFO_NULL, &rest);
  EXPECT((rest == MPI_COMM_NULL) == (local == 0));
  if (local == 0) return;
  int place;
  MPI_Comm_rank(rest, &place);
  EXPECT(place == locals - 1 - local);
  MPI_Win window = share_longs(1, MPI_INFO_NULL, rest);
  *part_of(window, place) = local;
  MPI_Win_fence(0, window);
  EXPECT(*part_of(window, 0) == locals - 1);
  MPI_Win_free(&window);
  MPI_Comm_free(&rest);
}

static void split_by_resource(void) {
#if MPI_VERSION >= 4 || OMPI_MAJOR_VERSION >= 5
  MPI_Comm same;
  int result;
  MPI_Info info = info_with("mpi_hw_resource_type", "mpi_shared_memory");
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_HW_GUIDED, 0, info, &same);
  MPI_Comm_compare(same, node, &result);
  EXPECT(result == MPI_CONGRUENT);
  MPI_Info_free(&info);
  MPI_Comm_free(&same);
#endif
}

static void* attribute(MPI_Win window, int key) {
  void* value;
  int is_set;
  MPI_Win_get_attr(window, key, &value, &is_set);
  EXPECT(is_set);
  return value;
}

// The first rank's part is empty, and the others have odd sizes and units of their own.
static void parts_follow_each_other(void) {
  MPI_Win window;
  MPI_Aint bytes;
  int unit;
  char *own, *part, *next;
  MPI_Win_allocate_shared(1001 * local, 1 + local, MPI_INFO_NULL, node, &own, &window);
  MPI_Win_shared_query(window, MPI_PROC_NULL, &bytes, &unit, &next);
  EXPECT(bytes == 1001 && unit == 2);
  for (int owner = 1; owner < locals; ++owner) {
    MPI_Win_shared_query(window, owner, &bytes, &unit, &part);
    EXPECT(part == next && bytes == 1001 * owner && unit == 1 + owner);
    EXPECT(owner != local || (part == own && attribute(window, MPI_WIN_BASE) == own));
    next += bytes;
  }
  EXPECT(*(int*)attribute(window, MPI_WIN_CREATE_FLAVOR) == MPI_WIN_FLAVOR_SHARED);
  EXPECT(*(int*)attribute(window, MPI_WIN_MODEL) == MPI_WIN_UNIFIED);
  EXPECT(*(MPI_Aint*)attribute(window, MPI_WIN_SIZE) == 1001 * local);
  MPI_Win_free(&window);
}

static void large_counts(void) {
#if MPI_VERSION >= 4
  MPI_Win window;
  MPI_Aint bytes, unit = -1;
  char *own, *first;
  MPI_Win_allocate_shared_c(24, 8, MPI_INFO_NULL, node, &own, &window);
  MPI_Win_shared_query_c(window, 0, &bytes, &unit, &first);
  EXPECT(bytes == 24 && unit == 8 && own == first + 24 * local);
  MPI_Win_free(&window);
#endif
}

static void calls_and_stores_reach_the_same_memory(MPI_Info info) {
  const int next = (local + 1) % locals, previous = (local + locals - 1) % locals;
  MPI_Win window = share_longs(3, info, node);
  long* const own = part_of(window, local);
  const long mine = 100 + local, one = 1;
  long got = 0;
  own[0] = mine;
  own[2] = 0;
  MPI_Win_fence(0, window);
  MPI_Get(&got, 1, MPI_LONG, next, 0, 1, MPI_LONG, window);
  MPI_Put(&mine, 1, MPI_LONG, next, 1, 1, MPI_LONG, window);
  MPI_Accumulate(&one, 1, MPI_LONG, 0, 2, 1, MPI_LONG, MPI_SUM, window);
  MPI_Win_fence(0, window);
  EXPECT(got == 100 + next && own[1] == 100 + previous && part_of(window, next)[1] == mine);
  EXPECT(part_of(window, 0)[2] == locals);
  MPI_Win_free(&window);
}

static void a_child_shares_it_too(void) {
  MPI_Win window = share_longs(1, MPI_INFO_NULL, node);
  long* const own = part_of(window, local);
  const pid_t child = fork();
  if (child == 0) {
    *own = 77;
    _exit(0);
  }
  EXPECT(waitpid(child, NULL, 0) == child && *own == 77);
  MPI_Win_free(&window);
}

static void* make_windows(void* among) {
  for (int turn = 0; turn < 5; ++turn) {
    MPI_Win window = share_longs(1, MPI_INFO_NULL, *(MPI_Comm*)among);
    *part_of(window, local) = turn + local;
    MPI_Win_fence(0, window);
    EXPECT(*part_of(window, locals - 1) == turn + locals - 1);
    MPI_Win_free(&window);
  }
  return NULL;
}

// MPICH 5.0.2 can crash in this under its own launcher too; see journal/racy-tests.md.
static void two_threads_make_windows(void) {
  char library[MPI_MAX_LIBRARY_VERSION_STRING];
  int length;
  MPI_Get_library_version(library, &length);
  if (strncmp(library, "MPICH", 5) == 0) return;
  MPI_Comm second;
  pthread_t thread;
  MPI_Comm_dup(node, &second);
  pthread_create(&thread, NULL, make_windows, &second);
  make_windows(&node);
  pthread_join(thread, NULL);
  MPI_Comm_free(&second);
}

static int class_of(int error) {
  MPI_Error_class(error, &error);
  return error;
}

static void bad_calls_return_errors(void) {
  MPI_Win window;
  MPI_Aint bytes;
  int unit;
  char* own;
  MPI_Comm_set_errhandler(node, MPI_ERRORS_RETURN);
  for (int bits = 55; bits <= 62; bits += 7) {
    EXPECT(class_of(MPI_Win_allocate_shared(local == 1 ? 1L << bits : 8, 1, MPI_INFO_NULL, node,
                                            &own, &window)) == MPI_ERR_NO_MEM);
  }
  window = share_longs(1, MPI_INFO_NULL, node);
  MPI_Win_set_errhandler(window, MPI_ERRORS_RETURN);
  EXPECT(class_of(MPI_Win_shared_query(window, locals, &bytes, &unit, &own)) == MPI_ERR_RANK);
  MPI_Win_free(&window);
}

// Intel MPI rejects more than a page, under its own launcher too.
static void the_start_is_aligned_as_asked(void) {
#ifndef I_MPI_VERSION
  MPI_Info info = info_with("mpi_minimum_memory_alignment", "1048576");
  MPI_Win window = share_longs(1, info, node);
  EXPECT((uintptr_t)part_of(window, 0) % 1048576 == 0);
  MPI_Win_free(&window);
  MPI_Info_free(&info);
#endif
}

int main(int count, char** arguments) {
  // With a second argument it also checks what not every MPI does under its own launcher.
  const int is_strict = count > 2;
  begin_with(is_strict ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE);
  find_node();
  EXPECT(locals == atoi(arguments[1]) && local == rank % locals);
  split_in_reverse_without_the_first();
  split_by_resource();
  parts_follow_each_other();
  large_counts();
  calls_and_stores_reach_the_same_memory(MPI_INFO_NULL);
  calls_and_stores_reach_the_same_memory(info_with("alloc_shared_noncontig", "true"));
  if (is_strict) {
    a_child_shares_it_too();
    two_threads_make_windows();
    the_start_is_aligned_as_asked();
    bad_calls_return_errors();
  }
  return end();
}
