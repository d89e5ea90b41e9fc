// Lets nodes that are drained at the same time stall the job at the same time.
//
// A drain stalls the job for each snapshot, and then for its freeze. Before each stall the node
// reports that it is ready, and asks the root whether every draining node is as far. This only
// saves time, so a node waits for a bounded time. After one such wait in vain it takes its
// snapshots alone, but still waits for the freeze, which costs the job far more.
#pragma once

#include <optional>
#include <utility>

#include "base/time.h"
#include "protocol/report.h"

namespace ferry::protocol::drain {

struct AskForStall {  // answered by on_answer()
  std::uint32_t stall = 0;
};

class CommonStalls {
 public:
  explicit CommonStalls(Instant began) : began_(began) {}

  // Snapshots count from 1, and the freeze is all_stalls. No wait lasts beyond `latest`.
  bool may_begin(std::uint32_t stall, Instant latest, Instant now);
  void on_answer(std::uint32_t stall, StallReadiness readiness);
  // Other notices may come until then. Their drains are to share this one's stalls.
  void expect_others(Instant until) { company_ = Company::unknown, until_ = until; }
  // Must hold before the first may_begin(). No wait lasts beyond `latest`.
  bool knows_company(Instant latest, Instant now);
  bool is_in_storm() const { return company_ == Company::storm; }
  void go_on_alone() { ready_ = granted_ = all_stalls; }
  // A node without a move holds nobody up, since it may be waiting for the room that others free.
  void stand_aside(Instant now);
  void take_part() { is_aside_ = false; }

  std::uint32_t stalls_ready() const { return is_aside_ ? all_stalls : ready_; }
  std::optional<AskForStall> take_question() { return std::exchange(question_, {}); }
  bool take_timeout() { return std::exchange(timed_out_, false); }

 private:
  enum class Company : std::uint8_t { unknown, asked, few, storm };

  Instant end_of_wait(Instant latest) const;

  Instant began_;  // the work on the present moves
  std::uint32_t ready_ = 0;
  Instant ready_at_;
  std::uint32_t granted_ = 0;  // only grows; at most ready_
  Instant until_;              // the end of the wait, while the company is open
  Company company_ = Company::few;
  Company heard_ = Company::unknown;  // from the root, even if too late to choose the method
  bool is_aside_ = false;
  std::optional<AskForStall> question_;
  bool timed_out_ = false;
};

}  // namespace ferry::protocol::drain
