// A deep stack keeps its frames, and can grow further after each move.
#include "state.h"

enum { frame_bytes = 64 * 1024, frames = 96, frames_between_moves = 32 };

static void descend(int depth) {
  char frame[frame_bytes];
  fill(frame, sizeof frame, depth);
  __asm__ volatile("" : : "r"(frame) : "memory");
  if (depth % frames_between_moves == 0) be_moved();
  if (depth + 1 < frames) descend(depth + 1);
  CHECK(is_filled(frame, sizeof frame, depth));
}

int main(void) {
  begin();
  descend(0);
  return pass();
}
