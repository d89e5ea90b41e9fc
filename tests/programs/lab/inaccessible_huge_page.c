// Linux 6.1 leaves a transparent huge page out of smaps while it is inaccessible. NUMA balancing
// makes pages so all the time; here mprotect does.
#include "../state/state.h"

enum { huge_page = 2 << 20 };

int main(void) {
  begin();
  char* room = map(3 * huge_page, MAP_PRIVATE | MAP_ANONYMOUS, -1);
  char* block = room + huge_page - (uintptr_t)room % huge_page;
  CHECK(madvise(block, huge_page, MADV_HUGEPAGE) == 0);
  fill(block, huge_page, 1);
  CHECK(mprotect(block, huge_page, PROT_NONE) == 0);
  be_moved();

  CHECK(mprotect(block, huge_page, PROT_READ) == 0 && is_filled(block, huge_page, 1));
  return pass();
}
