// For SourcePart::may_stop_here(): waits for the end of a state that usually passes in a moment.
#pragma once

#include "base/timeouts/image.h"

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

}  // namespace ferry::image
