// Counts a walk of the C library for as long as it lasts. A cancellation or an exception ends it
// too.
#pragma once

#include "image/guest/state.h"

// Returns walk(context), and calls end_tree_walk() if the stack is unwound through it instead.
extern "C" [[gnu::visibility("hidden")]] int ferry_call_walk(void* context, int (*walk)(void*));

namespace ferry::image {

template <class Walk>
int in_tree_walk(Walk walk) {
  begin_tree_walk();
  const int result = ferry_call_walk(&walk, [](void* own) { return (*static_cast<Walk*>(own))(); });
  end_tree_walk();
  return result;
}

}  // namespace ferry::image
