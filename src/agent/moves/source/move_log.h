// The log lines and the times of one rank's attempt at its source: its phases, its failure, and its
// end. The times are by the wall clock. A machine's own clock skips the pauses of its agent, during
// which a frozen rank stands still all the same.
#pragma once

#include <optional>

#include "base/log.h"
#include "protocol/move/outcome.h"

namespace ferry::agent {

class MoveLog {
 public:
  // The subject begins each line: "rank 3 to n2".
  explicit MoveLog(std::string subject) : subject_(std::move(subject)) {}

  const std::string& subject() const { return subject_; }

  Instant began() const { return began_; }

  void begin_freeze() { freeze_began_ = Clock::now(); }
  void add_times_to(protocol::move::Outcome& outcome) const;

  // May be called at any time, and logs only what is new.
  void update(protocol::MovePhase phase, const protocol::move::Outcome& outcome, bool done);

 private:
  void update_phase(protocol::MovePhase phase, std::uint64_t bytes);  // `bytes` counts all phases
  void end_phase();
  std::string describe_phase(std::uint64_t bytes) const;

  std::string subject_;
  Instant began_ = Clock::now();
  std::optional<protocol::MovePhase> phase_;
  Instant phase_began_;
  std::uint64_t bytes_before_phase_ = 0;
  std::string reason_;
  std::optional<Instant> freeze_began_;
  decltype(protocol::move::Outcome::phase_times) phase_times_{};
  Duration frozen_{};
  bool done_ = false;
};

}  // namespace ferry::agent
