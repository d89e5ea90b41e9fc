// Incompressible or smooth state, of which a share is rewritten each step.
#include "state.h"

#include <mpi.h>
#include <string.h>
#include <sys/mman.h>

#include "formula.h"
#include "job.h"
#include "options.h"

enum { line_words = 8, prefetch_words = 1024 };

static uint64_t* words;
static size_t word_count;
static size_t next_word;
static uint64_t divisions;
static MPI_Win window = MPI_WIN_NULL;

static void fill_noise(uint64_t seed) {
  for (size_t i = 0; i < word_count; i++) words[i] = mix(seed, i);
}

// A slow wave, from a rotation so that no libm decides its last bits.
static void fill_wave(uint64_t seed) {
  double* field = (double*)words;
  double height = 1 + (double)(seed % 1000) / 1000;
  double slope = 0;
  for (size_t i = 0; i < word_count; i++) {
    slope -= 1e-3 * height;
    height += 1e-3 * slope;
    field[i] = 10 + height;
  }
}

static uint64_t* map_state(void) {
  const size_t bytes = word_count * sizeof *words;
  uint64_t* mapped = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapped == MAP_FAILED) fail("no memory for %zu bytes of state", bytes);
  if (options.huge_pages) madvise(mapped, bytes, MADV_HUGEPAGE);
  return mapped;
}

static uint64_t* share_state(void) {
  if (options.reallocate) fail("--shared-window and --reallocate exclude each other");
  MPI_Comm node;
  uint64_t* own = NULL;
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
  MPI_Win_allocate_shared((MPI_Aint)(word_count * sizeof *words), sizeof *words, MPI_INFO_NULL,
                          node, (void*)&own, &window);
  MPI_Comm_free(&node);
  return own;
}

// As `a = f(a)` does with a large array in Fortran or NumPy.
static void reallocate(void) {
  uint64_t* old = words;
  words = memcpy(map_state(), old, word_count * sizeof *words);
  munmap(old, word_count * sizeof *words);
}

static size_t words_per_step(void) {
  return (size_t)(options.rewritten_share * (double)word_count);
}

void state_create(void) {
  const bool heavy = (uint64_t)job.rank < options.heavy_ranks;
  word_count = (heavy ? options.heavy_bytes : options.state_bytes) / sizeof *words + 1;
  divisions = (uint64_t)((double)options.divisions * (heavy ? options.heavy_work : 1));
  const uint64_t seed = mix(options.seed, job.rank);
  if (options.digest_only) {
    formula_create(seed, word_count, words_per_step());
  } else {
    words = options.shared_window ? share_state() : map_state();
    (options.smooth ? fill_wave : fill_noise)(seed);
  }
}

static void rewrite(uint64_t* part, size_t count, uint64_t key) {
  if (options.smooth) {
    const double factor = 1 + ((double)(key % 1024) - 511.5) * 1e-7;
    for (size_t i = 0; i < count; i++) ((double*)part)[i] *= factor;
  } else {
    for (size_t i = 0; i < count; i++) part[i] = part[i] * state_multiplier + key;
  }
}

// Each division waits for the last, and memory is fetched meanwhile. So the core's clock sets the
// pace, and not whoever else uses the memory bus.
static void rewrite_amid_divisions(uint64_t* part, size_t count, uint64_t key, size_t share) {
  static volatile double kept = 7;
  const uint64_t divisions_per_line = (divisions * line_words + share / 2) / share;
  double quotient = kept;
  for (; count >= line_words; part += line_words, count -= line_words) {
    if (count > prefetch_words) __builtin_prefetch(part + prefetch_words, 1);
    for (uint64_t i = 0; i < divisions_per_line; i++) quotient = 3 / quotient;
    rewrite(part, line_words, key);
  }
  rewrite(part, count, key);
  kept = quotient;
}

static void rewrite_part(uint64_t* part, size_t count, uint64_t key, size_t share) {
  if (divisions > 0 && count > 0) {
    rewrite_amid_divisions(part, count, key, share);
  } else {
    rewrite(part, count, key);
  }
}

uint64_t state_advance(uint64_t key) {
  if (options.digest_only) return formula_advance(key);
  if (options.reallocate) reallocate();
  const size_t share = words_per_step();
  const size_t before_end = share < word_count - next_word ? share : word_count - next_word;
  rewrite_part(words + next_word, before_end, key, share);
  rewrite_part(words, share - before_end, key, share);
  if (options.wander) next_word = (next_word + share) % word_count;
  return words[key % word_count];
}

uint64_t state_digest(void) {
  return options.digest_only ? formula_digest() : checksum(words, word_count);
}

void state_destroy(void) {
  if (window != MPI_WIN_NULL) MPI_Win_free(&window);
}
