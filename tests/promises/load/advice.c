// A large mapping whose contents rest while the advice on it changes in every step. The record
// gets the flags that the kernel shows a step later.
#include "load.h"

enum { page_bytes = 4096, fallow_bytes = 96 << 20, part_count = 4 };

static const size_t borders[part_count + 1] = {0, page_bytes, fallow_bytes / 2,
                                               fallow_bytes - page_bytes, fallow_bytes};
static const struct {
  const char* flag;
  int on, off;
} kinds[] = {{" wf ", MADV_WIPEONFORK, MADV_KEEPONFORK},
             {" dc ", MADV_DONTFORK, MADV_DOFORK},
             {" dd ", MADV_DONTDUMP, MADV_DODUMP},
             {" rr ", MADV_RANDOM, MADV_NORMAL}};
enum { kind_count = sizeof kinds / sizeof *kinds };

static char* fallow;

// One bit for each part.
static unsigned parts_within(unsigned long start, unsigned long end) {
  unsigned parts = 0;
  for (int part = 0; part < part_count; part++)
    if (start < (unsigned long)fallow + borders[part + 1] &&
        end > (unsigned long)fallow + borders[part])
      parts |= 1u << part;
  return parts;
}

static unsigned flags_in(const char* line) {
  unsigned flags = 0;
  for (int kind = 0; kind < kind_count; kind++) flags |= !!strstr(line, kinds[kind].flag) << kind;
  return flags;
}

static void read_flags(unsigned found[part_count]) {
  char line[512];
  unsigned parts = 0;
  FILE* list = fopen("/proc/self/smaps", "r");
  need(list != NULL, "opening smaps");
  memset(found, 0xff, part_count * sizeof *found);
  for (unsigned long start, end; fgets(line, sizeof line, list);) {
    if (sscanf(line, "%lx-%lx ", &start, &end) == 2) parts = parts_within(start, end);
    for (int part = 0; part < part_count && strncmp(line, "VmFlags:", 8) == 0; part++)
      if (parts >> part & 1) found[part] = flags_in(line);
  }
  fclose(list);
}

// A reading that began in one incarnation and ended in the next is made of two lists.
static void note_flags(void) {
  unsigned found[part_count];
  long before;
  do {
    before = incarnation();
    read_flags(found);
  } while (before != incarnation());
  value("advice", found[0] << 12 | found[1] << 8 | found[2] << 4 | found[3]);
}

// Even ranks keep the mapping in one piece.
static void change_advice(u64 die) {
  int kind = die % kind_count, on = die >> 8 & 1;
  int first = rank % 2 ? (die >> 16) % part_count : 0;
  int end = rank % 2 ? first + 1 + (die >> 24) % (part_count - first) : part_count;
  need(madvise(fallow + borders[first], borders[end] - borders[first],
               on ? kinds[kind].on : kinds[kind].off) == 0,
       "madvise");
}

void give_advice(void) {
  if (step == 0) {
    fallow = mmap(NULL, fallow_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    need(fallow != MAP_FAILED, "mmap");
    fill(fallow, fallow_bytes, digest);
  }
  note_flags();
  change_advice(digest);
  digest = mix(digest, hash(fallow + borders[step % part_count], page_bytes));
}
