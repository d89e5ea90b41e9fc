// What every part of the generator knows about the job, and a few small helpers.
#pragma once

#include <stddef.h>
#include <stdint.h>

typedef struct {
  int rank;
  int size;
  int senders;      // Ranks below this send; the others are sinks.
  uint64_t step;    // Steps finished.
  uint64_t steps;   // Steps to take. It shrinks once the job agrees to stop.
  uint64_t digest;  // Of all that this rank has received so far. Its messages depend on it.
} Job;

extern Job job;

// Prints the complaint and ends the whole job with status 1.
_Noreturn __attribute__((format(printf, 1, 2))) void fail(const char* format, ...);

// Zeroed memory with every page already touched, so that the process does not grow later.
void* allocate(size_t count, size_t size);

// Folds a value into a hash. The order of values matters.
static inline uint64_t mix(uint64_t hash, uint64_t value) {
  uint64_t bits = (hash + value + 1) * 0x9e3779b97f4a7c15;
  bits = (bits ^ (bits >> 32) ^ hash) * 0xd6e8feb86659fd93;
  return bits ^ (bits >> 29);
}

uint64_t checksum(const uint64_t* words, size_t count);
