// For SourcePart::may_stop_here(): waits for the end of a state that usually passes in a moment.
#pragma once

#include <set>
#include <string>
#include <utility>

#include "base/timeouts/image.h"
#include "image/source/inspection.h"

namespace ferry::image {

class PassingState {
 public:
  bool is_awaited() const { return stops_ > 0; }

  // True if the stopped rank is not in that state, or has been for too long.
  bool may_stop(bool is_in_state) {
    constexpr int stops_min = 48;
    if (stops_++ == 0) first_ = Clock::now();
    if (is_in_state && (stops_ < stops_min || Clock::now() - first_ <= timeouts::listing_end))
      return false;
    stops_ = 0;
    return true;
  }

 private:
  int stops_ = 0;
  Instant first_;
};

// For a status, which names such a state only if two thorough looks in a row have found it.
class LastingStates {
 public:
  // Call it once in each inspection, after the claims. It asks for another look while in doubt.
  void end_look(Inspection& found) {
    if (found.purpose == Purpose::status) earlier_ = std::exchange(present_, {});
    if (found.purpose == Purpose::glance && !earlier_.empty())
      found.note(std::to_string(++glances_));
  }

  bool has_lasted(const Inspection& found, const std::string& state) {
    if (found.purpose != Purpose::status) return false;
    present_.insert(state);
    return earlier_.contains(state);
  }

 private:
  std::set<std::string> earlier_;
  std::set<std::string> present_;
  std::uint64_t glances_ = 0;
};

inline bool is_stopped(const Inspection& found) {
  return found.purpose >= Purpose::trial;
}

}  // namespace ferry::image
