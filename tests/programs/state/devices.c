// The devices and kernel files that libraries keep open.
#include "state.h"

int main(void) {
  begin();
  const int null = open("/dev/null", O_RDWR);
  const int zero = open("/dev/zero", O_RDWR);
  const int random = open("/dev/urandom", O_RDONLY);
  const int own_status = open("/proc/self/stat", O_RDONLY);
  const int memory_status = open("/proc/meminfo", O_RDONLY);
  char* zeroes = map(2 * page, MAP_PRIVATE, zero);
  fill(zeroes, page, 1);
  be_moved();

  char text[64] = "";
  uint64_t number = 1;
  CHECK(writes(null, "nothing") && read(null, text, 1) == 0);
  CHECK(read(zero, &number, sizeof number) == sizeof number && number == 0);
  CHECK(read(random, &number, sizeof number) == sizeof number && number != 0);
  CHECK(read(own_status, text, sizeof text - 1) > 0 && atoi(text) == getpid());
  CHECK(reads(memory_status, "MemTotal:"));
  CHECK(is_filled(zeroes, page, 1) && zeroes[page] == 0);
  return pass();
}
