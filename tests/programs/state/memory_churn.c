// Enough memory for a pre-copy, which is written, dropped, replaced, moved and resized all through
// the moves. Most pages rest for long, and most writes change a single word. Every word is checked.
#include <malloc.h>

#include "state.h"

enum { region_count = 24, region_pages_max = 1024, words_in_page = page / sizeof(uint64_t) };

// A page is all zeros, or follows from its seed but for one word.
typedef struct {
  uint64_t seed;
  uint64_t odd_word;
} Expected;

typedef struct {
  uint64_t* words;
  size_t pages;
  Expected expected[region_pages_max];
} Region;

static Region regions[region_count];
static Region* const heap = &regions[0];
static atomic_bool stop;
static int zeros;

static uint64_t pick(uint64_t count) {
  return (uint64_t)random() % count;
}

static uint64_t expected_word(Expected expected, size_t index) {
  if (index == expected.seed % words_in_page) return expected.odd_word;
  return expected.seed * (2 * index + 1) * 0x9e3779b97f4a7c15;
}

static uint64_t* page_of(const Region* region, size_t number) {
  return region->words + number * words_in_page;
}

static void check_region(const Region* region) {
  for (size_t number = 0; number < region->pages; number++) {
    for (size_t i = 0; i < words_in_page; i++)
      CHECK(page_of(region, number)[i] == expected_word(region->expected[number], i));
  }
}

static void rewrite(Region* region, size_t first, size_t count) {
  for (size_t number = first; number < first + count; number++) {
    region->expected[number] = (Expected){random(), random()};
    for (size_t i = 0; i < words_in_page; i++)
      page_of(region, number)[i] = expected_word(region->expected[number], i);
  }
}

static void poke(Region* region, size_t number) {
  Expected* expected = &region->expected[number];
  page_of(region, number)[expected->seed % words_in_page] = expected->odd_word = random();
}

static void resize(Region* region, size_t pages) {
  if (region == heap) {
    CHECK(brk(page_of(region, pages)) == 0);
  } else {
    char* place = map(pages * page, MAP_PRIVATE | MAP_ANONYMOUS, -1);
    const size_t kept = pages < region->pages ? pages : region->pages;
    // One piece at a time, as the region may be several mappings by now.
    for (size_t number = 0; number < kept; number++) {
      CHECK(mremap(page_of(region, number), page, page, MREMAP_MAYMOVE | MREMAP_FIXED,
                   place + number * page) != MAP_FAILED);
    }
    if (kept < region->pages) munmap(page_of(region, kept), (region->pages - kept) * page);
    region->words = (uint64_t*)place;
  }
  for (size_t number = pages; number < region->pages; number++)
    region->expected[number] = (Expected){0};
  region->pages = pages;
}

// Each of these leaves zeros.
static void clear(Region* region, size_t first, size_t count, uint64_t way) {
  void* start = page_of(region, first);
  const size_t bytes = count * page;
  const int anew = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED;
  if (way == 0) memset(start, 0, bytes);
  if (way == 1) CHECK(madvise(start, bytes, MADV_DONTNEED) == 0);
  if (way == 2) CHECK(mmap(start, bytes, PROT_READ | PROT_WRITE, anew, -1, 0) == start);
  memset(&region->expected[first], 0, count * sizeof(Expected));
}

static void change(Region* region) {
  const size_t first = pick(region->pages);
  const size_t count = 1 + pick(region->pages - first) % 64;
  const uint64_t kind = pick(400);
  if (kind == 0 || (kind < 40 && region == heap)) {
    resize(region, region_pages_max / 2 + pick(region_pages_max / 2));
  } else if (kind < 40) {
    clear(region, first, count, pick(3));
  } else if (kind < 50) {
    CHECK(mprotect(page_of(region, first), count * page, PROT_NONE) == 0);
    usleep(2000);
    CHECK(mprotect(page_of(region, first), count * page, PROT_READ | PROT_WRITE) == 0);
  } else if (kind < 100) {
    rewrite(region, first, count);
  } else if (kind < 120) {  // by the kernel
    Expected* expected = &region->expected[first];
    CHECK(read(zeros, &page_of(region, first)[expected->seed % words_in_page], 8) == 8);
    expected->odd_word = 0;
  } else {
    poke(region, first);
  }
}

static void* churn(void* unused) {
  for (int round = 0; !stop; round++) {
    change(&regions[pick(region_count)]);
    if (round % 16 == 0) check_region(&regions[round / 16 % region_count]);
    usleep(500);
  }
  return unused;
}

int main(void) {
  begin();
  // The top of the heap is this program's from here on, so malloc gets a reserve below it.
  mallopt(M_TRIM_THRESHOLD, INT32_MAX);
  mallopt(M_TOP_PAD, 8 << 20);
  mallopt(M_MMAP_MAX, 0);
  void* volatile reserve = malloc(8 << 20);
  free(reserve);
  zeros = open("/dev/zero", O_RDONLY);
  heap->words = (uint64_t*)(((uintptr_t)sbrk(0) + page - 1) / page * page);
  for (int i = 0; i < region_count; i++) {
    resize(&regions[i], region_pages_max);
    rewrite(&regions[i], 0, region_pages_max);
  }
  const pthread_t thread = start_thread(churn, NULL);
  for (int i = 0; i < 3; i++) be_moved();
  stop = true;
  join(thread);
  for (int i = 0; i < region_count; i++) check_region(&regions[i]);
  return pass();
}
