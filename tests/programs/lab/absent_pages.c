// Pages that have only been read take no memory after a move, and shared ones in swap are not lost.
#include "../state/state.h"

enum { mebibyte = 1 << 20, read_bytes = 128 * mebibyte, shared_bytes = 2 * mebibyte };

static long anonymous_bytes(void) {
  long resident, of_files;
  FILE* file = fopen("/proc/self/statm", "r");
  CHECK(file && fscanf(file, "%*d %ld %ld", &resident, &of_files) == 2);
  fclose(file);
  return (resident - of_files) * page;
}

static bool is_resident(char* address) {
  unsigned char answer;
  CHECK(mincore(address, page, &answer) == 0);
  return answer & 1;
}

int main(void) {
  begin();
  memset(map(20 * mebibyte, MAP_PRIVATE | MAP_ANONYMOUS, -1), 1, 20 * mebibyte);  // for a pre-copy
  volatile char* only_read = map(read_bytes, MAP_PRIVATE | MAP_ANONYMOUS, -1);
  CHECK(madvise((char*)only_read, read_bytes, MADV_NOHUGEPAGE) == 0);
  only_read[0] = 1;
  for (int at = page; at < read_bytes; at += page) CHECK(only_read[at] == 0);
  char* shared = map(shared_bytes, MAP_SHARED | MAP_ANONYMOUS, -1);
  fill(shared, page, 1);
  CHECK(madvise(shared, page, MADV_PAGEOUT) == 0);
  AWAIT(!is_resident(shared));
  const long before = anonymous_bytes();
  be_moved();

  CHECK(is_filled(shared, page, 1));
  CHECK(anonymous_bytes() < before + read_bytes / 2);
  return pass();
}
