// Says how large the pages of its hugetlb mappings are after a move, and checks their contents.
// With ONLY_PRIVATE set, none of them is shared.
#include "../state/state.h"

enum { huge_page = 2 << 20 };

static long page_kibibytes(const char* address) {
  FILE* maps = fopen("/proc/self/smaps", "r");
  char line[512];
  long size = 0;
  for (uintptr_t start = 0, end = 0; end <= (uintptr_t)address || size == 0;) {
    CHECK(fgets(line, sizeof line, maps) != NULL);
    if (sscanf(line, "%lx-%lx", &start, &end) == 2) size = 0;
    sscanf(line, "KernelPageSize: %ld", &size);
  }
  fclose(maps);
  return size;
}

int main(void) {
  begin();
  char* half_used = map(2 * huge_page, MAP_PRIVATE | MAP_ANONYMOUS | MAP_HUGETLB, -1);
  char* hidden = map(huge_page, MAP_PRIVATE | MAP_ANONYMOUS | MAP_HUGETLB, -1);
  const int sharing = getenv("ONLY_PRIVATE") ? MAP_PRIVATE : MAP_SHARED;
  char* shared = map(huge_page, sharing | MAP_ANONYMOUS | MAP_HUGETLB, -1);
  fill(half_used + huge_page, huge_page, 1);
  fill(hidden, huge_page, 2);
  fill(shared, huge_page, 3);
  CHECK(mprotect(hidden, huge_page, PROT_NONE) == 0);
  be_moved();

  CHECK(mprotect(hidden, huge_page, PROT_READ) == 0 && is_filled(hidden, huge_page, 2));
  CHECK(half_used[0] == 0 && is_filled(half_used + huge_page, huge_page, 1));
  CHECK(is_filled(shared, huge_page, 3));
  printf("%ld %ld %ld\n", page_kibibytes(half_used), page_kibibytes(hidden),
         page_kibibytes(shared));
  return pass();
}
