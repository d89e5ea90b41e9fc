// Memory that changes in every way that a copy made while the rank runs could miss. Nothing is
// overwritten or given up before it is hashed, so one stale page alters every later digest.
#include "load.h"

enum { page_bytes = 4096, strip_bytes = 4 * page_bytes, plot_count = 32, most_plot_pages = 48 };

struct plot {
  char* bytes;
  size_t length;
};

static struct plot estate, plots[plot_count];
static int loop[2];

static char* map(char* place, size_t length) {
  int flags = MAP_PRIVATE | MAP_ANONYMOUS | (place ? MAP_FIXED : 0);
  char* bytes = mmap(place, length, PROT_READ | PROT_WRITE, flags, -1, 0);
  need(bytes != MAP_FAILED, "mmap");
  return bytes;
}

static struct plot claim(size_t length, u64 key) {
  struct plot plot = {map(NULL, length), length};
  fill(plot.bytes, length, key);
  return plot;
}

static void claim_memory(size_t bytes) {
  need(pipe(loop) == 0, "pipe");
  estate = (struct plot){map(NULL, bytes), bytes};
  if (options.seed % 4 < 2) madvise(estate.bytes, bytes, MADV_HUGEPAGE);
  fill(estate.bytes, bytes / 2, mix(options.seed, rank));
  // The other half is like a model's fields, and worth compressing.
  double* field = (double*)(estate.bytes + bytes / 2);
  for (size_t index = 0; index < bytes / 16; index++) field[index] = rank + index / 1024.0;
  for (int index = 0; index < plot_count; index++) plots[index] = claim(page_bytes, index);
}

// A twin would wait for ever for what it has written to a pipe.
static void write_by_kernel(char* place, u64 word) {
  if (with("pipeless")) return (void)memcpy(place, &word, 8);
  need(write(loop[1], &word, 8) == 8 && read(loop[0], place, 8) == 8, "the pipe");
}

static void write_and_protect(struct plot* plot, u64 die) {
  fill(plot->bytes, plot->length, die);
  need(mprotect(plot->bytes, plot->length, PROT_NONE) == 0, "mprotect");
}

static void resize(struct plot* plot, size_t length) {
  plot->bytes = mremap(plot->bytes, plot->length, length, MREMAP_MAYMOVE);
  plot->length = length;
  need(plot->bytes != MAP_FAILED, "mremap");
}

static void replace(struct plot* plot, size_t length, u64 die) {
  need(munmap(plot->bytes, plot->length) == 0, "munmap");
  *plot = claim(length, die);
}

static u64 open_plot(struct plot plot) {
  need(mprotect(plot.bytes, plot.length, PROT_READ | PROT_WRITE) == 0, "mprotect");
  return hash(plot.bytes, plot.length);
}

static u64 rework(struct plot* plot, u64 die) {
  u64 learned = open_plot(*plot);
  size_t length = page_bytes * (1 + (die >> 8) % most_plot_pages);
  switch (die % 5) {
    case 0:
      resize(plot, length);
      break;
    case 1:
      replace(plot, length, die);
      break;
    case 2:
      map(plot->bytes, plot->length);
      break;
    case 3:
      write_and_protect(plot, die);
      break;
    default:
      need(madvise(plot->bytes, plot->length, MADV_DONTNEED) == 0, "madvise");
  }
  return learned;
}

// Most touches fall on a hot sixteenth; the rest come rarely, as a late surprise for a pre-copy.
static u64 touch_page(u64 die) {
  size_t pages = estate.length / page_bytes;
  char* page = estate.bytes + (die >> 16) % (die % 4 ? pages / 16 : pages) * page_bytes;
  u64 learned = hash(page, page_bytes);
  if (die % 61 == 0)
    need(madvise(page, page_bytes, MADV_DONTNEED) == 0, "madvise");
  else if (die % 7 == 0)
    write_by_kernel(page + learned % (page_bytes - 8), learned);
  else
    fill(page + learned % (page_bytes - 8), 8, learned);
  return learned;
}

static void shift(char* from, char* to) {
  need(mremap(from, strip_bytes, strip_bytes, MREMAP_MAYMOVE | MREMAP_FIXED | MREMAP_DONTUNMAP,
              to) == to,
       "mremap");
}

// Contents change although nothing is written: two strips swap places, or one is mapped anew.
static u64 rezone(u64 die) {
  size_t strips = estate.length / strip_bytes;
  char* one = estate.bytes + (die >> 8) % strips * strip_bytes;
  char* other = estate.bytes + (die >> 32) % strips * strip_bytes;
  if (one == other || die % 8 == 0) {
    u64 learned = hash(one, strip_bytes);
    map(one, strip_bytes);
    return learned;
  }
  char* aside = map(NULL, strip_bytes);
  shift(one, aside);
  shift(other, one);
  shift(aside, other);
  need(munmap(aside, strip_bytes) == 0, "munmap");
  return die;
}

// For a moment every page is shared, and what the child writes must not show here.
static void fork_briefly(void) {
  pid_t child = fork();
  if (child == 0) {
    fill(estate.bytes, page_bytes, 0);
    _exit(0);
  }
  need(child > 0 && waitpid(child, NULL, 0) == child, "fork");
}

u64 churn_memory(void) {
  if (step == 0) claim_memory(options.mb << 20);
  if (digest % 300 == 0 && !with("childless")) fork_briefly();
  u64 learned = step % 4 ? digest : rework(&plots[digest % plot_count], mix(digest, step));
  if (step % 8 == 1) learned = rezone(learned);
  for (int count = 0; count < 16; count++) learned = mix(learned, touch_page(learned));
  return learned;
}

u64 hash_memory(void) {
  u64 learned = hash(estate.bytes, estate.length);
  for (int index = 0; index < plot_count; index++) learned = mix(learned, open_plot(plots[index]));
  return learned;
}
