#include "agent/moves/left_copies.h"

#include "base/log.h"
#include "image/files/stale_copy.h"

namespace ferry::agent {

LeftCopies::Copies LeftCopies::take_all() {
  Copies all;
  for (auto& [rank, copies] : std::exchange(by_rank_, {}))
    std::ranges::move(copies, std::back_inserter(all));
  return all;
}

void LeftCopies::rename(const Copies& copies) {
  for (const Error& failure : image::rename_left_copies(copies))
    say("{}; it is out of date, so remove it", failure.message);
}

}  // namespace ferry::agent
