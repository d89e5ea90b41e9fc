// Decides whether a node's pre-copies save the job more than they cost it.
//
// A pre-copy first watches which pages the ranks write, and may then find nothing to send. On a
// slow or full node the job pays for that time. So the pre-copies may run up a loss only in
// proportion to what they can still save.
#pragma once

#include <span>

#include "protocol/drain/pace.h"
#include "protocol/move/precopy_time.h"

namespace ferry::protocol::drain {

// Whether a pre-copy could pay at all, if all that memory is clean. Its start takes about as long
// as the moves' `preparation` did.
bool may_precopy_pay(Duration copy_time, Duration preparation, double slowdown);

class PrecopyBudget {
 public:
  // Call it with each new Pace, while the pre-copies run.
  void update(std::span<const move::PrecopyState> precopies, const Pace& pace, bool has_spare_cpus,
              double link_bytes_per_second);
  bool is_spent() const { return is_spent_; }

 private:
  struct Look {
    Pace pace;
    double unsent_bytes = 0;
    double hot_bytes = 0;
  };

  void update_heating(const Look& now);

  std::optional<Look> last_;
  Look heating_since_;
  double heating_bytes_per_second_ = 0;  // at which memory was last found to be written
  double debt_seconds_ = 0;  // lost since the best moment for a freeze so far; never negative
  double saved_seconds_ = 0;
  bool is_sending_ = false;  // the watch is over, and what sending costs is being seen
  bool is_spent_ = false;    // only turns true
};

}  // namespace ferry::protocol::drain
