// Mappings, the heap and the stack. A fault is an observation like any other.
#include <alloca.h>
#include <malloc.h>
#include <setjmp.h>

#include "interpreter.h"

typedef struct {
  char* start;
  size_t bytes;
} Span;

static Span mappings[slots], blocks[slots], break_area, ballast;

static struct {
  bool has_file;
  bool writes_file;
} history[slots];

// Any later mapping could take the hole that MADV_DONTFORK leaves.
AFTER_FORK {
  for (Span* each = mappings; each < mappings + slots; each++) {
    if (!each->start || msync(each->start, each->bytes, MS_ASYNC) == 0) continue;
    munmap(each->start, each->bytes);
    *each = (Span){0};
  }
}

static __thread sigjmp_buf* on_fault;

static void fault_handler(int signal_number) {
  if (on_fault) siglongjmp(*on_fault, signal_number);
  signal(signal_number, SIG_DFL);
}

void catch_faults(void) {
  const struct sigaction action = {.sa_handler = fault_handler, .sa_flags = SA_NODEFER};
  sigaction(SIGSEGV, &action, NULL);
  sigaction(SIGBUS, &action, NULL);
}

// Both give the signal in place of a result if the page faults.
static uint64_t read_page(const char* start) {
  sigjmp_buf jump_target;
  on_fault = &jump_target;
  const int fault = sigsetjmp(jump_target, 0);
  const uint64_t result = fault ? (uint64_t)fault : digest(0, start, page);
  on_fault = NULL;
  return result;
}

static uint64_t write_page(char* start, size_t bytes, uint64_t seed) {
  sigjmp_buf jump_target;
  on_fault = &jump_target;
  const int fault = sigsetjmp(jump_target, 0);
  if (!fault) fill(start, bytes, seed);
  on_fault = NULL;
  return fault;
}

static void say_mapping(Span mapping) {
  uint64_t sum = 0;
  long faults = 0;
  for (size_t offset = 0; offset < mapping.bytes; offset += page) {
    const uint64_t result = read_page(mapping.start + offset);
    faults += result == SIGSEGV || result == SIGBUS;
    sum = digest(sum, &result, sizeof result);
  }
  say(" faults=%ld contents=%lx", faults, sum);
}

static void say_block(Span block) {
  say(" %lx", digest(0, block.start, block.bytes));
}

void say_memory(void) {
  for (int slot = 0; slot < slots; slot++) {
    if (!mappings[slot].start) continue;
    say("\n  mapping in slot %d:", slot);
    say_mapping(mappings[slot]);
  }
  say("\n  heap:");
  for (int slot = 0; slot < slots; slot++) say_block(blocks[slot]);
  say_block(break_area);
  say_block(ballast);
}

// Arguments 0 to 2 are a slot, a first page and a count of pages. They wrap round to fit.
static Span part(void) {
  const Span whole = mappings[number(0)];
  if (!whole.start) return whole;
  const size_t offset = number(1) * page % whole.bytes, wanted = number(2) * page;
  return (Span){whole.start + offset,
                wanted < whole.bytes - offset ? wanted : whole.bytes - offset};
}

static void keep_mapping(char* start, size_t bytes, int file) {
  Span* slot = &mappings[number(0)];
  if (say_failure(start == MAP_FAILED)) return;
  if (slot->start) munmap(slot->start, slot->bytes);
  *slot = (Span){start, bytes};
  history[number(0)].has_file = file >= 0;
  history[number(0)].writes_file = file >= 0 && (number(3) & MAP_SHARED);
}

OPERATION(mmap) {
  const size_t bytes = number(1) * page;
  keep_mapping(mmap(NULL, bytes, (int)number(2), (int)number(3) | MAP_ANONYMOUS, -1, 0), bytes, -1);
}

// A mapping holds the locks of the open file that it was made from. Those in odd slots have an open
// file to themselves.
static bool opens_anew(void) {
  return number(0) % 2 == 1;
}

OPERATION(mmap_file) {
  const size_t bytes = number(1) * page;
  const int file = slot_to_map(number(4), opens_anew());
  if (say_failure(file < 0)) return;
  keep_mapping(mmap(NULL, bytes, (int)number(2), (int)number(3), file, number(5) * page), bytes,
               file);
  close(file);
}

OPERATION(mmap_fixed) {
  const Span span = part();
  const int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED;
  say_failure(mmap(span.start, span.bytes, (int)number(3), flags, -1, 0) == MAP_FAILED);
}

// Keeps the first pages. A hole in the middle could be taken by any later mapping.
OPERATION(munmap) {
  Span* mapping = &mappings[number(0)];
  const size_t kept = number(1) * page;
  if (kept >= mapping->bytes) return;
  say_result(munmap(mapping->start + kept, mapping->bytes - kept));
  *mapping = (Span){kept ? mapping->start : NULL, kept};
}

OPERATION(mremap) {
  Span* mapping = &mappings[number(0)];
  if (!mapping->start) return;
  char* moved = mremap(mapping->start, mapping->bytes, number(1) * page, MREMAP_MAYMOVE);
  if (!say_failure(moved == MAP_FAILED)) *mapping = (Span){moved, number(1) * page};
}

OPERATION(mprotect) {
  const int unwanted = history[number(0)].has_file ? PROT_EXEC : 0;  // dlopen maps code
  say_result(mprotect(part().start, part().bytes, (int)number(3) & ~unwanted));
}
OPERATION(msync) {
  say_result(msync(part().start, part().bytes, MS_SYNC));
}
OPERATION(mlock) {
  // Keeps clear of the open bug limits/lock-through-mapping-in-mlock.
  if (history[number(0)].has_file && !opens_anew()) return;
  say_result(mlock(part().start, part().bytes));
}
OPERATION(munlock) {
  say_result(munlock(part().start, part().bytes));
}

OPERATION(madvise) {
  const Span span = part();
  say_result(madvise(span.start, span.bytes, (int)number(3)));
  // What MADV_FREE leaves in a page is unspecified.
  if (number(3) == MADV_FREE) say_result(madvise(span.start, span.bytes, MADV_DONTNEED));
}

// What becomes of bytes that are stored past the end of a file is unspecified. The first byte of a
// page is never among them. A store sets the file's time only if it faults, which after the kernel
// has written the page back it does again. So each is made to fault.
static void store(void) {
  const Span span = part();
  const size_t bytes = history[number(0)].has_file ? 1 : number(4);
  uint64_t faults = 0;
  for (size_t offset = 0; offset < span.bytes; offset += number(3) * page) {
    if (history[number(0)].writes_file) madvise(span.start + offset, page, MADV_DONTNEED);
    faults += write_page(span.start + offset, bytes, number(5) + offset / page);
  }
  say(" faults=%ld", faults);
}

OPERATION(store) {
  store();
}
OPERATION(store_in_child) {
  in_child(store);
}
OPERATION(load) {
  say_mapping(part());
}
OPERATION(load_in_child) {
  in_child(say_memory);
}

OPERATION(realloc) {
  Span* block = &blocks[number(0)];
  const size_t bytes = number(1);
  char* start = realloc(block->start, bytes);
  if (say_failure(!start)) return;
  if (bytes > block->bytes) fill(start + block->bytes, bytes - block->bytes, number(2));
  *block = (Span){start, bytes};
  say_block(*block);
}

// Enough memory for a move to begin with a pre-copy.
OPERATION(ballast) {
  enum { bytes = 17 << 20 };
  if (ballast.start) return;
  ballast = (Span){malloc(bytes), bytes};
  if (ballast.start) fill(ballast.start, bytes, number(0));
}

OPERATION(change_ballast) {
  if (ballast.start) fill(ballast.start + number(1) * 3 * page, number(0), number(1));
}

OPERATION(calloc) {
  Span* block = &blocks[number(0)];
  free(block->start);
  *block = (Span){calloc(number(1), 1), number(1)};
  block->start[number(2) % block->bytes] = 1;
}

OPERATION(free) {
  say_block(blocks[number(0)]);
  free(blocks[number(0)].start);
  blocks[number(0)] = (Span){0};
}

OPERATION(malloc_trim) {
  malloc_trim(0);
}

OPERATION(sbrk) {
  say_block(break_area);
  char* start = sbrk(number(0));
  if (say_failure(start == (void*)-1)) return;
  break_area = (Span){start, number(0)};
  fill(start, break_area.bytes, number(1));
}

// As a Fortran routine with automatic arrays does.
OPERATION(grow_stack) {
  const size_t bytes = is_main_thread() ? number(0) : number(0) % (64 << 10);
  char* array = alloca(bytes);
  fill(array, bytes, number(1));
  say_block((Span){array, bytes});
}

OPERATION(stack_bounds) {
  pthread_attr_t attributes;
  void* low;
  size_t bytes;
  if (say_failure((errno = pthread_getattr_np(pthread_self(), &attributes)) != 0)) return;
  pthread_attr_getstack(&attributes, &low, &bytes);
  pthread_attr_destroy(&attributes);
  say(" inside=%d roomy=%d", (size_t)((char*)&bytes - (char*)low) < bytes, bytes > (2 << 20));
}
