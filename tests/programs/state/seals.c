// What mseal() has sealed stays sealed, and its neighbours stay free.
#include "state.h"

enum { mseal_number = 462, large_bytes = 32 << 20 };

static bool seal(char* memory, size_t bytes) {
  return syscall(mseal_number, memory, bytes, 0) == 0;
}

static bool is_sealed(char* memory) {
  return mprotect(memory, page, PROT_READ) != 0 && errno == EPERM;
}

int main(void) {
  if (!seal(NULL, 0)) return skip("the kernel has no mseal");
  begin();
  char* large = map(large_bytes, MAP_PRIVATE | MAP_ANONYMOUS, -1);  // enough for a pre-copy
  fill(large, large_bytes, 1);
  CHECK(seal(large + page, large_bytes - 2 * page));
  char* shared = map(page, MAP_SHARED | MAP_ANONYMOUS, -1);
  fill(shared, page, 2);
  CHECK(mprotect(shared, page, PROT_READ) == 0 && seal(shared, page));
  const int file = open("/proc/self/exe", O_RDONLY);
  char* program = map(page, MAP_PRIVATE, file);
  CHECK(close(file) == 0);
  CHECK(seal(program, page));
  be_moved();

  CHECK(is_sealed(large + page) && is_sealed(shared) && is_sealed(program));
  CHECK(!is_sealed(large) && !is_sealed(large + large_bytes - page));
  CHECK(is_filled(large, large_bytes, 1) && is_filled(shared, page, 2));
  return pass();
}
