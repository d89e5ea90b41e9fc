// For work on a file system that may hang, and that nobody may wait for.
#pragma once

#include <memory>

#include "base/catching.h"
#include "image/local/unused_disks.h"

namespace ferry::image::local {

// As works_in_time(), for work that returns a Result. It must own everything that it uses.
template <class Work>
auto in_time(Work work) -> decltype(work()) {
  using Outcome = decltype(work());
  const auto outcome = std::make_shared<Outcome>(fail("no thread can be started"));
  const bool has_answered = works_in_time([outcome, work = std::move(work)] {
    *outcome = catching(work);
    return true;
  });
  if (!has_answered) return fail("its file system does not answer");
  return std::move(*outcome);
}

}  // namespace ferry::image::local
