// Threads, mappings, heap blocks and descriptors come and go all through the moves.
#include "state.h"

static atomic_bool stop;

static void* echo(void* value) {
  return value;
}

static void churn_threads(int round) {
  CHECK(join(start_thread(echo, (void*)(intptr_t)round)) == (void*)(intptr_t)round);
}

static void churn_mappings(int round) {
  char* memory = map(8 * page, MAP_PRIVATE | MAP_ANONYMOUS, -1);
  fill(memory, 8 * page, round);
  memory = mremap(memory, 8 * page, 64 * page, MREMAP_MAYMOVE);
  CHECK(madvise(memory + 4 * page, page, MADV_DONTNEED) == 0);
  usleep(100);
  CHECK(is_filled(memory, 4 * page, round) && memory[4 * page] == 0 && memory[5 * page] != 0);
  CHECK(munmap(memory, 64 * page) == 0);
}

static void churn_heap(int round) {
  const size_t bytes = 1 + round * 7919L % 300000;
  char* block = malloc(bytes);
  fill(block, bytes, round);
  usleep(100);
  CHECK(is_filled(block, bytes, round));
  free(block);
}

static void churn_descriptors(int round) {
  int ends[2], found;
  CHECK(pipe(ends) == 0);
  CHECK(write(ends[1], &round, sizeof round) == sizeof round && close(ends[1]) == 0);
  usleep(100);
  CHECK(read(ends[0], &found, sizeof found) == sizeof found && found == round);
  CHECK(close(ends[0]) == 0);
}

static void* repeat(void* churn) {
  for (int round = 0; !stop; round++) ((void (*)(int))churn)(round);
  return NULL;
}

int main(void) {
  begin();
  const pthread_t threads[] = {
      start_thread(repeat, churn_threads), start_thread(repeat, churn_mappings),
      start_thread(repeat, churn_heap), start_thread(repeat, churn_descriptors)};
  for (int i = 0; i < 10; i++) be_moved();
  stop = true;
  for (int i = 0; i < COUNT(threads); i++) join(threads[i]);
  return pass();
}
