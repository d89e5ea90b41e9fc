// Random operations on a few names below the working directory. The seed decides them all, and each
// prints a line with its result.
#pragma once

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

extern uint64_t dice;
unsigned roll(unsigned limit);
uint64_t mix(uint64_t digest, const void* bytes, size_t size);
uint64_t digest_of_file(int file);

void operate_by_name(void);

// Only one process of a node may hold `any_file`: a file that two ranks hold cannot move once it
// has lost its name, nor can one that both map. The others hold only files that keep their names.
void operate_on_held_file(bool any_file);

// Prints all that a deterministic program can see of the tree. Returns a digest of what differs
// between runs, but must not change within one: the order of names, inode numbers and times.
uint64_t describe_tree(const char* path, bool prints);

// The working directory's time, which describe_tree() leaves out. Another group's store changes
// that as it comes or goes, and only the directory's owner could set it back.
struct Top {
  int64_t modified_nanoseconds;
  bool holds_store;
};
struct Top describe_top(void);
