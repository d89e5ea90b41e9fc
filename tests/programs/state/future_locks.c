// New mappings are locked after a move just as mlockall() had asked, and otherwise not.
#include <sys/resource.h>

#include "state.h"

static void check_new_mapping(bool locked, bool present) {
  char* memory = map(page, MAP_PRIVATE | MAP_ANONYMOUS, -1);
  unsigned char residence;
  CHECK(mincore(memory, page, &residence) == 0 && (residence & 1) == present);
  CHECK((madvise(memory, page, MADV_DONTNEED) != 0) == locked);
  CHECK(munmap(memory, page) == 0);
}

int main(void) {
  begin();
  struct rlimit limit;
  CHECK(getrlimit(RLIMIT_MEMLOCK, &limit) == 0);
  if (limit.rlim_cur < 8 << 20) return skip("too little memory may be locked");
  be_moved();
  check_new_mapping(false, false);

  CHECK(mlockall(MCL_FUTURE) == 0);
  be_moved();
  check_new_mapping(true, true);

  CHECK(mlockall(MCL_FUTURE | MCL_ONFAULT) == 0);
  be_moved();
  check_new_mapping(true, false);
  CHECK(munlockall() == 0);
  return pass();
}
