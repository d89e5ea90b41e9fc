// Finds ranks that disagree on a call although none has sent the other anything, since each waits
// for the other. It holds this rank's last calls against what its neighbours tell of theirs.
#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <memory_resource>

#include "rank/collectives/carrier.h"

namespace ferry::rank::collectives {

class CallHistory {
 public:
  explicit CallHistory(std::pmr::memory_resource& memory) : told_(&memory) {}

  // The numbers are the lower halves of the calls'.
  void note_own(std::uint32_t number, Stamp stamp) { own_[number % own_.size()] = {number, stamp}; }
  void note_told(Rank neighbour, std::uint32_t number, Stamp stamp) {
    told_[neighbour] = {number, stamp};
  }

  bool shows_mismatch() const {
    return std::ranges::any_of(told_, [this](const auto& told) {
      const Entry& own = own_[told.second.number % own_.size()];
      return own.number == told.second.number && own.stamp != told.second.stamp;
    });
  }

 private:
  struct Entry {
    std::uint32_t number = 0;
    Stamp stamp = 0;
  };

  std::array<Entry, 64> own_;
  std::pmr::map<Rank, Entry> told_;  // the latest of each; a rank has at most two neighbours
};

}  // namespace ferry::rank::collectives
