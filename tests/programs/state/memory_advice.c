// What madvise() and mlock() said about a range still holds.
#include "state.h"

static const struct {
  int advice;
  const char* flag;
} cases[] = {{MADV_HUGEPAGE, " hg"},
             {MADV_NOHUGEPAGE, " nh"},
             {MADV_DONTFORK, " dc"},
             {MADV_DONTDUMP, " dd"},
             {MADV_WIPEONFORK, " wf"}};

static bool has_flag(const char* address, const char* flag) {
  FILE* maps = fopen("/proc/self/smaps", "r");
  char line[512];
  bool inside = false;
  while (fgets(line, sizeof line, maps) && !(inside && strncmp(line, "VmFlags:", 8) == 0)) {
    uintptr_t start, end;
    if (sscanf(line, "%lx-%lx", &start, &end) != 2) continue;
    inside = start <= (uintptr_t)address && (uintptr_t)address < end;
  }
  fclose(maps);
  return inside && strstr(line, flag);
}

int main(void) {
  begin();
  char* ranges[COUNT(cases)];
  bool taken[COUNT(cases)];
  for (int i = 0; i < COUNT(cases); i++) {
    fill(ranges[i] = map(page, MAP_PRIVATE | MAP_ANONYMOUS, -1), page, i);
    taken[i] = madvise(ranges[i], page, cases[i].advice) == 0;
  }
  char* locked = map(page, MAP_PRIVATE | MAP_ANONYMOUS, -1);
  CHECK(mlock(locked, page) == 0);
  be_moved();

  for (int i = 0; i < COUNT(cases); i++) {
    CHECK(has_flag(ranges[i], cases[i].flag) == taken[i] && is_filled(ranges[i], page, i));
  }
  CHECK(has_flag(locked, " lo"));
  return pass();
}
