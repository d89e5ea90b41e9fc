// Neighbouring mappings that come, go and change size during pre-copy each stay in one piece:
// mremap fails on a range that the kernel holds as two.
#include "state.h"

enum { block_count = 64, block_pages_max = 48, ballast_bytes = 40 << 20 };

static atomic_bool done;

static void* map_filled(size_t bytes) {
  void* block = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  CHECK(block != MAP_FAILED);
  return memset(block, 1, bytes);
}

static void* reshuffle(void* unused) {
  void* blocks[block_count];
  size_t sizes[block_count];
  for (int i = 0; i < block_count; ++i) blocks[i] = map_filled(sizes[i] = page);
  while (!done) {
    const int i = rand() % block_count;
    const size_t size = (size_t)page * (1 + rand() % block_pages_max);
    if (rand() % 2) {
      CHECK(munmap(blocks[i], sizes[i]) == 0);
      blocks[i] = map_filled(size);
    } else {
      blocks[i] = mremap(blocks[i], sizes[i], size, MREMAP_MAYMOVE);
      CHECK(blocks[i] != MAP_FAILED);
      memset(blocks[i], 2, size);
    }
    sizes[i] = size;
    usleep(200);
  }
  return unused;
}

int main(void) {
  begin();
  int* ballast = map_filled(ballast_bytes);  // a smaller process gets no pre-copy
  for (size_t i = 0; i < ballast_bytes / sizeof *ballast; ++i) ballast[i] = rand();
  const pthread_t thread = start_thread(reshuffle, NULL);
  for (int round = 0; round < 3; ++round) be_moved();
  done = true;
  join(thread);
  return pass();
}
