// A file in a tmpfs takes memory that no process's mark shows. So what such files have given back
// on a node counts among its ranks' peaks, in equal shares.
#pragma once

#include <algorithm>
#include <set>

#include "protocol/ids.h"

namespace ferry::agent {

class PassingFiles {
 public:
  // Returns each rank's share. A rank that comes or goes brings or takes its files.
  std::uint64_t note(const std::set<Rank>& ranks, std::uint64_t present_bytes) {
    highest_bytes_ = ranks == ranks_ ? std::max(highest_bytes_, present_bytes) : present_bytes;
    ranks_ = ranks;
    return ranks.empty() ? 0 : (highest_bytes_ - present_bytes) / ranks.size();
  }

 private:
  std::set<Rank> ranks_;
  std::uint64_t highest_bytes_ = 0;
};

}  // namespace ferry::agent
