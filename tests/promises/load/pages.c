// What a program could notice of huge pages, of snapshots, and of the search for pinned pages.
#include "load.h"

enum { page_bytes = 4096, huge_pages = 512, area_pages = 3 * huge_pages };
enum { area_bytes = area_pages * page_bytes, huge_bytes = huge_pages * page_bytes };
enum { dense, kept_small, with_holes, area_count };

struct view {
  long resident_kib, huge_kib;
  bool wants_huge, wants_small;
};

static char* areas[area_count];

static bool is_used(int area, long page) {
  return area != with_holes || page % huge_pages != 77;
}

// The pages on both sides stay closed, so that the kernel joins it with no other mapping.
static void make_area(int area) {
  char* room =
      mmap(NULL, area_bytes + 2 * huge_bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  need(room != MAP_FAILED, "mmap");
  char* bytes = areas[area] = room + huge_bytes - (uintptr_t)room % huge_bytes;
  SYS(mprotect(bytes, area_bytes, PROT_READ | PROT_WRITE));
  if (area == kept_small) SYS(madvise(bytes, area_bytes, MADV_NOHUGEPAGE));
  for (long page = 0; page < area_pages; page++)
    if (is_used(area, page)) fill(bytes + page * page_bytes, page_bytes, mix(rank, page));
}

static void view_areas(struct view* views) {
  FILE* maps = fopen("/proc/self/smaps", "re");
  need(maps, "smaps");
  struct view other = {0}, *view = &other;
  for (char line[512]; fgets(line, sizeof line, maps);) {
    uintptr_t start, end;
    if (sscanf(line, "%lx-%lx ", &start, &end) == 2) {
      view = &other;
      for (int area = 0; area < area_count; area++)
        if (start == (uintptr_t)areas[area]) view = &views[area];
    }
    sscanf(line, "Rss: %ld", &view->resident_kib);
    sscanf(line, "AnonHugePages: %ld", &view->huge_kib);
    if (strncmp(line, "VmFlags:", 8)) continue;
    view->wants_huge = strstr(line, " hg"), view->wants_small = strstr(line, " nh");
  }
  fclose(maps);
}

// A listing that a move has cut in two is read again.
static void note_areas(void) {
  static struct view first[area_count];
  struct view views[area_count] = {0};
  for (long seen = 0; seen != incarnation();) seen = incarnation(), view_areas(views);
  if (step == 0) memcpy(first, views, sizeof views);
  for (int area = 0; area < area_count; area++) {
    const bool has_grown = views[area].resident_kib > first[area].resident_kib;
    value("huge-pages", has_grown << 8 | views[area].wants_huge << 4 | views[area].wants_small);
  }
  value("huge-pages", views[kept_small].huge_kib);
  note("Y %08ld\n", views[dense].huge_kib);
}

// Discarding one page splits a huge one.
void use_areas(void) {
  for (int area = 0; area < area_count && step == 0; area++) make_area(area);
  if (step % 16 == 0) note_areas();
  for (int area = 0; area < area_count; area++) {
    const long page = dice(71, rank, area) % area_pages;
    char* bytes = areas[area] + page * page_bytes;
    if (!is_used(area, page)) continue;
    digest = mix(digest, hash(bytes, page_bytes));
    if (digest % 50 == 0) SYS(madvise(bytes, page_bytes, MADV_DONTNEED));
    fill(bytes, 8, digest);
  }
}

static atomic_long child_signals;

static void count_child_signal(int unused) {
  child_signals++;
}

// The program starts no child, so it must never learn of one.
void look_for_children(void) {
  static struct rusage first;
  struct rusage now;
  getrusage(RUSAGE_CHILDREN, &now);
  if (step == 0) first = now, signal(SIGCHLD, count_child_signal);
  const bool has_usage = memcmp(&first, &now, sizeof now);
  const bool has_child = waitpid(-1, NULL, WNOHANG | __WALL) != -1;
  value("childless", child_signals << 8 | has_usage << 4 | has_child);
}

void write_by_system_calls(u64* state, size_t words) {
  const int file = SYS(open("/usr/lib/os-release", O_RDONLY | O_CLOEXEC));
  for (int count = 0; count < 32; count++) {
    u64* word = state + dice(72, rank, count) % words;
    digest = mix(digest, *word);
    SYS(pread(file, word, sizeof *word, count));
  }
  close(file);
}
