#include "agent/moves/source/move_log.h"

#include <utility>

#include "protocol/transfer/messages.h"

namespace ferry::agent {
namespace {

double megabytes(std::uint64_t bytes) {
  return static_cast<double>(bytes) / 1e6;
}

}  // namespace

void MoveLog::update_phase(protocol::MovePhase phase, std::uint64_t bytes) {
  if (phase == phase_) return;
  log_info("{}: {}{} begins", subject_, phase_ ? describe_phase(bytes) + "; " : "", name_of(phase));
  end_phase();
  phase_ = phase;
  bytes_before_phase_ = bytes;
}

void MoveLog::end_phase() {
  const Instant now = Clock::now();
  if (phase_) phase_times_.at(static_cast<std::size_t>(*phase_)) += now - phase_began_;
  phase_began_ = now;
}

void MoveLog::add_times_to(protocol::move::Outcome& outcome) const {
  outcome.phase_times = phase_times_;
  outcome.frozen = frozen_;
}

std::string MoveLog::describe_phase(std::uint64_t bytes) const {
  const double seconds = to_seconds(Clock::now() - phase_began_);
  std::string took = fmt::format("{} took {:.3f} s", name_of(*phase_), seconds);
  if (bytes == bytes_before_phase_) return took;
  const double sent = megabytes(bytes - bytes_before_phase_);
  return fmt::format("{} and sent {:.1f} MB at {:.1f} MB/s", took, sent, sent / seconds);
}

void MoveLog::update(protocol::MovePhase phase, const protocol::move::Outcome& outcome, bool done) {
  if (done_) return;
  if (!phase_) update_phase(phase, 0);
  if (outcome.reason.ends_with(protocol::transfer::has_moved_on)) return;
  if (!outcome.reason.empty() && std::exchange(reason_, outcome.reason) != outcome.reason) {
    log_warning("{}: fails after {:.3f} s in its {} phase: {}", subject_,
                to_seconds(Clock::now() - phase_began_), name_of(*phase_), reason_);
  }
  update_phase(phase, outcome.bytes);
  if (!done) return;
  done_ = true;
  end_phase();
  if (freeze_began_) frozen_ = phase_began_ - *freeze_began_;
  if (!outcome.warning.empty()) log_warning("{}: {}", subject_, outcome.warning);
  log_info("{}: {} after {:.3f} s; frozen for {:.3f} s, {:.1f} MB sent, {} channels flushed",
           subject_, name_of(outcome.ending), to_seconds(Clock::now() - began_),
           to_seconds(frozen_), megabytes(outcome.bytes), outcome.channels);
}

}  // namespace ferry::agent
