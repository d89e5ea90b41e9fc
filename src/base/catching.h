// The standard library throws when threads or memory run out. That may cost a move, never the node.
#pragma once

#include <exception>

#include "base/result.h"

namespace ferry {

// `work` yields a Result.
template <class Work>
auto catching(const Work& work) -> decltype(work()) try {
  return work();
} catch (const std::exception& error) {
  return fail("ferry got no thread or no memory ({}); see ulimit -u and -v", error.what());
}

}  // namespace ferry
