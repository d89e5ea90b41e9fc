// The heap keeps its blocks and its break, and can grow and shrink afterwards.
#include <malloc.h>
#include <sys/syscall.h>

#include "state.h"

static char* blocks[2000];

static size_t size_of(int block) {
  return block % 500 == 0 ? 3000000 : 1 + block * 7;
}

static void allocate(int first, int end) {
  for (int i = first; i < end; i++) fill(blocks[i] = malloc(size_of(i)), size_of(i), i);
}

int main(void) {
  begin();
  allocate(0, COUNT(blocks) / 2);
  const long old_break = syscall(SYS_brk, 0);
  be_moved();

  CHECK(syscall(SYS_brk, 0) == old_break);
  allocate(COUNT(blocks) / 2, COUNT(blocks));
  const long high_break = syscall(SYS_brk, 0);
  CHECK(high_break > old_break);
  be_moved();

  for (int i = 0; i < COUNT(blocks); i++) {
    CHECK(is_filled(blocks[i], size_of(i), i));
    free(blocks[i]);
  }
  malloc_trim(0);
  CHECK(syscall(SYS_brk, 0) < high_break);
  return pass();
}
