// Advice and locks change all through the moves, by calls that no library sees, and none is lost.
// The regions are large enough for a pre-copy, and each keeps its bounds whatever its flags.
#include <sys/syscall.h>

#include "state.h"

enum { region_count = 6, large_bytes = 6 << 20, kind_count = 5 };

// Without a call that sets it, a flag is changed by mlock2 and munlock.
static const struct {
  const char* flag;
  int set, clear;
} kinds[kind_count] = {{" wf", MADV_WIPEONFORK, MADV_KEEPONFORK},
                       {" dc", MADV_DONTFORK, MADV_DOFORK},
                       {" dd", MADV_DONTDUMP, MADV_DODUMP},
                       {" rr", MADV_RANDOM, MADV_NORMAL},
                       {" lo"}};

typedef struct {
  char* memory;
  size_t bytes;
  bool flags[kind_count];
} Region;

static Region regions[region_count];
static atomic_bool stop;

static void toggle(Region* region, int kind) {
  const bool set = !region->flags[kind];
  const int advice = set ? kinds[kind].set : kinds[kind].clear;
  const long outcome =
      kinds[kind].set != 0
          ? syscall(SYS_madvise, region->memory, region->bytes, advice)
          : syscall(set ? SYS_mlock2 : SYS_munlock, region->memory, region->bytes, 0);
  CHECK(outcome == 0 || kinds[kind].set == 0);  // locked memory has a limit
  if (outcome == 0) region->flags[kind] = set;
}

static bool has_its_flags(const Region* region, const char* smaps) {
  char heading[64];
  sprintf(heading, "\n%lx-%lx ", (uintptr_t)region->memory,
          (uintptr_t)region->memory + region->bytes);
  const char* entry = strstr(smaps, heading);
  const char* line = entry ? strstr(entry, "VmFlags:") : NULL;
  if (!line) return false;
  for (int kind = 0; kind < kind_count; kind++) {
    const bool found = memmem(line, strcspn(line, "\n"), kinds[kind].flag, 3) != NULL;
    if (found != region->flags[kind]) return false;
  }
  return true;
}

static bool all_have_their_flags(void) {
  static char smaps[1 << 20];
  FILE* file = fopen("/proc/self/smaps", "r");
  smaps[fread(smaps, 1, sizeof smaps - 1, file)] = 0;
  fclose(file);
  for (int i = 0; i < region_count; i++) {
    if (!has_its_flags(&regions[i], smaps)) return false;
  }
  return true;
}

// A text that was read across a move may be garbled, but a flag that is lost stays lost.
static void* change_advice(void* unused) {
  while (!stop) {
    for (int i = 0; i < region_count; i++) toggle(&regions[i], (int)(random() % kind_count));
    CHECK(all_have_their_flags() || all_have_their_flags() || all_have_their_flags());
  }
  return unused;
}

int main(void) {
  begin();
  for (int i = 0; i < region_count; i++) {
    const size_t bytes = i % 3 == 0 ? page : large_bytes;
    char* fenced = map(bytes + 2 * page, MAP_PRIVATE | MAP_ANONYMOUS, -1);
    CHECK(mprotect(fenced, page, PROT_NONE) == 0);
    CHECK(mprotect(fenced + page + bytes, page, PROT_NONE) == 0);
    regions[i] = (Region){fenced + page, bytes};
    fill(regions[i].memory, bytes, i);
  }
  const pthread_t thread = start_thread(change_advice, NULL);
  for (int i = 0; i < 3; i++) be_moved();
  stop = true;
  join(thread);
  for (int i = 0; i < region_count; i++) CHECK(is_filled(regions[i].memory, regions[i].bytes, i));
  return pass();
}
