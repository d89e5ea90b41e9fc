// The helpers of job.h.
#include "job.h"

#include <inttypes.h>
#include <mpi.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

Job job;

void fail(const char* format, ...) {
  char complaint[512];
  va_list arguments;
  va_start(arguments, format);
  vsnprintf(complaint, sizeof complaint, format, arguments);
  va_end(arguments);
  fprintf(stderr, "traffic: rank %d, step %" PRIu64 ": %s\n", job.rank, job.step, complaint);
  fflush(NULL);
  MPI_Abort(MPI_COMM_WORLD, 1);
  abort();
}

void* allocate(size_t count, size_t size) {
  void* memory = malloc(count * size + 1);
  if (!memory) fail("no memory for %zu bytes", count * size);
  explicit_bzero(memory, count * size);
  return memory;
}

uint64_t checksum(const uint64_t* words, size_t count) {
  uint64_t sum = count;
  for (size_t i = 0; i < count; i++) sum += mix(i, words[i]);
  return sum;
}
