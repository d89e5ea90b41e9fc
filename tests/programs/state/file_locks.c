// All three kinds of lock are held again, over the same bytes and by the same descriptor.
#include <sys/file.h>

#include "state.h"

static void lock_range(int descriptor, int command, short type, off_t start) {
  struct flock range = {.l_type = type, .l_start = start, .l_len = 10};
  CHECK(fcntl(descriptor, command, &range) == 0);
}

// This query sees the process's own POSIX locks too.
static short lock_at(int probe, off_t offset) {
  struct flock byte = {.l_type = F_WRLCK, .l_start = offset, .l_len = 1};
  CHECK(fcntl(probe, F_OFD_GETLK, &byte) == 0);
  return byte.l_type;
}

static void check_ranges(int probe) {
  CHECK(lock_at(probe, 9) == F_UNLCK && lock_at(probe, 10) == F_WRLCK);
  CHECK(lock_at(probe, 19) == F_WRLCK && lock_at(probe, 20) == F_UNLCK);
  CHECK(lock_at(probe, 35) == F_RDLCK && lock_at(probe, 55) == F_WRLCK);
}

int main(void) {
  begin();
  const int whole = create_file("whole", "");
  const int whole_probe = open("whole", O_RDWR);
  const int ranges = create_file("ranges", "");
  const int ranges_probe = open("ranges", O_RDWR);
  CHECK(flock(whole, LOCK_EX) == 0);
  lock_range(ranges, F_SETLK, F_WRLCK, 10);
  lock_range(ranges, F_SETLK, F_RDLCK, 30);
  lock_range(ranges, F_OFD_SETLK, F_WRLCK, 50);
  be_moved();

  CHECK(flock(whole_probe, LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK);
  CHECK(flock(whole, LOCK_UN) == 0 && flock(whole_probe, LOCK_EX | LOCK_NB) == 0);
  check_ranges(ranges_probe);
  lock_range(ranges, F_SETLK, F_UNLCK, 10);
  lock_range(ranges, F_OFD_SETLK, F_UNLCK, 50);
  CHECK(lock_at(ranges_probe, 10) == F_UNLCK && lock_at(ranges_probe, 55) == F_UNLCK);
  return pass();
}
