// A terabyte of address space with a few pages in use moves as those pages, and stays sparse.
#include "state.h"

static const size_t terabyte = 1L << 40;
static const size_t stride = 1L << 34;

static long resident_bytes(void) {
  long pages;
  FILE* file = fopen("/proc/self/statm", "r");
  CHECK(file && fscanf(file, "%*d %ld", &pages) == 1);
  fclose(file);
  return pages * page;
}

int main(void) {
  begin();
  char* memory = map(terabyte, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1);
  madvise(memory, terabyte, MADV_NOHUGEPAGE);
  for (size_t at = 0; at < terabyte; at += stride) fill(memory + at, 2 * page, at / stride);
  const long resident = resident_bytes();
  be_moved();

  for (size_t at = 0; at < terabyte; at += stride) madvise(memory + at + page, page, MADV_DONTNEED);
  be_moved();

  CHECK(resident_bytes() < resident + 64000000);
  for (size_t at = 0; at < terabyte; at += stride) {
    CHECK(is_filled(memory + at, page, at / stride));
    CHECK(memory[at + page] == 0 && memory[at + 2 * page] == 0);
  }
  return pass();
}
