// Guards from MADV_GUARD_INSTALL stay where they were, and hide nothing else.
#include <sys/syscall.h>

#include "state.h"

enum { guard_install = 102, guard_remove = 103, large_bytes = 32 << 20 };

static int channel[2];

static bool is_guard(const char* address) {
  char byte;
  if (write(channel[1], address, 1) < 0) return errno == EFAULT;
  CHECK(read(channel[0], &byte, 1) == 1);
  return false;
}

// In the middle of three pages.
static char* guarded(char* memory) {
  return syscall(SYS_madvise, memory + page, page, guard_install) == 0 ? memory : NULL;
}

static bool is_guarded(const char* memory) {
  return !is_guard(memory) && is_guard(memory + page) && !is_guard(memory + 2 * page);
}

// Linux 6.13 and 6.14 have guards, and do not show them.
static bool kernel_shows_guard(const char* address) {
  const int map = open("/proc/self/pagemap", O_RDONLY);
  uint64_t entry = 0;
  CHECK(pread(map, &entry, 8, (uintptr_t)address / page * 8) == 8 && close(map) == 0);
  return entry >> 58 & 1;
}

int main(void) {
  const int anonymous = MAP_PRIVATE | MAP_ANONYMOUS;
  char* stack = guarded(map(3 * page, anonymous | MAP_STACK, -1));
  if (!stack || !kernel_shows_guard(stack + page)) return skip("the kernel does not show guards");
  begin();
  CHECK(pipe(channel) == 0);
  char* locked = guarded(map(3 * page, anonymous, -1));
  CHECK(mlock2(locked, 3 * page, MLOCK_ONFAULT) == 0);
  const int file = open("/proc/self/exe", O_RDONLY);
  char* program = guarded(map(3 * page, MAP_PRIVATE, file));
  CHECK(close(file) == 0);
  char* large = map(large_bytes, anonymous, -1);  // enough for a pre-copy
  fill(large, large_bytes, 1);
  be_moved();

  CHECK(is_guarded(stack) && is_guarded(locked) && is_guarded(program));
  char* last = guarded(large + large_bytes - 3 * page);
  CHECK(madvise(stack, 3 * page, guard_remove) == 0);
  be_moved();

  CHECK(!is_guard(stack + page) && is_guarded(last) && is_filled(large, large_bytes - 2 * page, 1));
  CHECK(madvise(last, 3 * page, guard_remove) == 0 && last[page] == 0 && last[2 * page] != 0);
  return pass();
}
