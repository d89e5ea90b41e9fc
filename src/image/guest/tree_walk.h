// Counts a walk of the C library for as long as it lasts. A cancellation, an exception or a longjmp
// ends it too.
#pragma once

namespace ferry::image {

// Returns walk(context).
int call_tree_walk(void* context, int (*walk)(void*));

template <class Walk>
int in_tree_walk(Walk walk) {
  return call_tree_walk(&walk, [](void* own) { return (*static_cast<Walk*>(own))(); });
}

}  // namespace ferry::image
