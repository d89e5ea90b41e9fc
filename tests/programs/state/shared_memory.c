// Two views of the same memory are still views of the same memory.
#include "state.h"

enum { bytes = 16 * page };

static void check_views(char* one, char* other, int seed) {
  CHECK(is_filled(one, bytes, seed) && is_filled(other, bytes, seed));
  fill(one, bytes, seed + 1);
  CHECK(is_filled(other, bytes, seed + 1));
}

int main(void) {
  begin();
  char* anonymous = map(bytes, MAP_SHARED | MAP_ANONYMOUS, -1);
  char* alias = mremap(anonymous, 0, bytes, MREMAP_MAYMOVE);
  const int memfd = memfd_create("views", MFD_ALLOW_SEALING);
  CHECK(alias != MAP_FAILED && ftruncate(memfd, bytes) == 0);
  CHECK(fcntl(memfd, F_ADD_SEALS, F_SEAL_SHRINK) == 0);
  char* views[] = {map(bytes, MAP_SHARED, memfd), map(bytes, MAP_SHARED, memfd)};
  fill(anonymous, bytes, 1);
  fill(views[0], bytes, 5);
  be_moved();

  check_views(anonymous, alias, 1);
  check_views(views[0], views[1], 5);
  CHECK(writes(memfd, "through the descriptor") && memcmp(views[1], "through", 7) == 0);
  CHECK(fcntl(memfd, F_GET_SEALS) == F_SEAL_SHRINK);
  return pass();
}
