// The program's state.
#include "load.h"

void compute(void) {
  static u64* state;
  size_t words = options.mb << 17, part = words / 100 * options.dirty;
  if (!state) fill(state = malloc(8 * words), 8 * words, mix(options.seed, rank));
  u64 h = digest;
  for (size_t i = 0, at = dice(8, rank, 0) % (words - part + 1); i < part; i++, at++)
    h += state[at] = (state[at] ^ state[at] >> 31) * 0x9e3779b97f4a7c15u + digest;
  for (int i = 0; i < 64; i++) h = mix(h, state[dice(9, rank, i) % words]);
  digest = step % 64 ? h : mix(h, hash(state, 8 * words));

  static struct {
    u64* bytes;
    size_t length;
  } heap[16];  // memory that comes, grows and goes
  int slot = dice(10, rank, 0) % 16;
  size_t length = 8 * (1 + dice(11, rank, 0) % 60000),
         kept = heap[slot].length < length ? heap[slot].length : length;
  heap[slot].bytes = realloc(heap[slot].bytes, length);
  digest = mix(digest, hash(heap[slot].bytes, kept));
  fill(heap[slot].bytes, heap[slot].length = length, digest);
}
