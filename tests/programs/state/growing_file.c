// A file that is written all through the moves gets every record once. It starts with a large hole.
#include "state.h"

static const off_t hole_bytes = 1L << 33;
static atomic_bool stop;

static void* write_numbers(void* stream) {
  long count = 0;
  for (; !stop; count++) {
    CHECK(fprintf(stream, "%ld\n", count) > 0);
    if (count % 3 == 0) CHECK(fflush(stream) == 0);
    usleep(50);
  }
  return (void*)count;
}

int main(void) {
  begin();
  FILE* stream = fopen("numbers", "w");
  CHECK(stream && fseeko(stream, hole_bytes, SEEK_SET) == 0);
  const pthread_t writer = start_thread(write_numbers, stream);
  for (int i = 0; i < 3; i++) be_moved();
  stop = true;
  const long count = (long)join(writer);
  CHECK(fclose(stream) == 0);

  struct stat status;
  long expected = 0;
  CHECK(stat("numbers", &status) == 0 && status.st_blocks * 512 < hole_bytes / 8);
  stream = fopen("numbers", "r");
  CHECK(stream && fseeko(stream, hole_bytes, SEEK_SET) == 0);
  for (long found; fscanf(stream, "%ld", &found) == 1; expected++) CHECK(found == expected);
  CHECK(expected == count);
  return pass();
}
