// Lets nodes that are drained at the same time stall the job at the same time.
//
// A drain stalls the job for each snapshot, and then for its freeze. Before each stall the node
// reports that it is ready, and asks the root whether every draining node is as far. This only
// saves time, so a node waits for a bounded time, and after one such wait in vain it goes on alone.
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

  std::uint32_t stalls_ready() const { return ready_; }
  std::optional<AskForStall> take_question() { return std::exchange(question_, {}); }
  bool take_timeout() { return std::exchange(timed_out_, false); }

 private:
  enum class Company : std::uint8_t { unknown, asked, few, storm };

  Duration longest_wait(Instant latest, Instant now) const;

  const Instant began_;
  std::uint32_t ready_ = 0;    // only grows
  std::uint32_t granted_ = 0;  // only grows; at most ready_
  Instant until_;  // the end of the wait, while granted_ is below ready_ or the company is open
  Company company_ = Company::few;
  bool has_heard_of_storm_ = false;  // even if that came too late to choose the method
  std::optional<AskForStall> question_;
  bool timed_out_ = false;
};

}  // namespace ferry::protocol::drain
