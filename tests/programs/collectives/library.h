// The MPI library's own collectives, which ferry's hide, and how often ferry has called those.
#pragma once

#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

#define REQUIRE(condition, ...)            \
  do {                                     \
    if (!(condition)) {                    \
      fprintf(stderr, __VA_ARGS__);        \
      fputs(": " #condition "\n", stderr); \
      MPI_Abort(MPI_COMM_WORLD, 1);        \
    }                                      \
  } while (0)

static inline void* in_library(const char* name) {
  Dl_info place;
  dladdr(dlsym(RTLD_NEXT, "PMPI_Comm_size"), &place);
  return dlsym(dlopen(place.dli_fname, RTLD_LAZY | RTLD_NOLOAD), name);
}

#define LIBRARYS(name) ((__typeof__(&MPI_##name))in_library("PMPI_" #name))

// tests/system/count_collectives.c must be preloaded.
static inline long calls_left_to_library(void) {
  return *(volatile long*)dlsym(RTLD_DEFAULT, "collectives_counted");
}
