// A file in a tmpfs takes memory that no process's mark shows. So what such files have given back
// on a node counts among its ranks' peaks, in equal shares.
#pragma once

#include <algorithm>
#include <set>
#include <utility>

#include "protocol/ids.h"

namespace ferry::agent {

class PassingFiles {
 public:
  // Returns each rank's share. A rank that comes or goes brings or takes its files, and one whose
  // arrival is called off frees them a little later.
  std::uint64_t note(const std::set<Rank>& ranks, std::uint64_t present_bytes, bool has_arrivals) {
    const bool is_steady =
        !std::exchange(had_arrivals_, has_arrivals) && !has_arrivals && ranks == ranks_;
    highest_bytes_ = is_steady ? std::max(highest_bytes_, present_bytes) : present_bytes;
    ranks_ = ranks;
    return ranks.empty() ? 0 : (highest_bytes_ - present_bytes) / ranks.size();
  }

 private:
  std::set<Rank> ranks_;
  std::uint64_t highest_bytes_ = 0;
  bool had_arrivals_ = false;
};

}  // namespace ferry::agent
