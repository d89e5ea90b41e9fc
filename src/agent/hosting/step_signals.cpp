#include "agent/hosting/step_signals.h"

#include <csignal>

#include "agent/hosting/ranks.h"
#include "base/log.h"
#include "scheduler/step_signals.h"

namespace ferry::agent {

StepSignals::StepSignals(const protocol::JobSpec& spec, Ranks& ranks)
    : ranks_(ranks),
      own_(scheduler::is_in_step_of(spec.agents) ? std::optional(Counts()) : std::nullopt),
      slurm_signals_ranks_(own_ && spec.slurm_signals_every_process) {}

void StepSignals::on_own_signal(int number) {
  if (!own_) return;
  if (number == SIGTSTP || number == SIGCONT) return pass_job_control_on(number);
  own_->merge(log_.settled);
  own_->raise(number, own_->of(number) + 1);
  log_info("job: Slurm has sent this node signal {}", number);
  if (!slurm_signals_ranks_) return;
  for (const protocol::RankReport& report : ranks_.reports())
    had_[report.rank].raise(number, had_[report.rank].of(number) + 1);
}

// Slurm suspends a task by SIGTSTP and then SIGSTOP, which under proctrack/pgid reach only the
// agent. They concern this allocation's nodes alone, so they get no number and follow no rank.
void StepSignals::pass_job_control_on(int number) {
  const bool was_suspended = std::exchange(is_suspended_, number == SIGTSTP);
  if (slurm_signals_ranks_ || (!was_suspended && !is_suspended_)) return;
  for (const protocol::RankReport& report : ranks_.reports()) {
    if (const auto process = ranks_.process(report.rank)) process->send_signal(number);
  }
}

void StepSignals::on_news(const protocol::tree::StepSignalLog& log) {
  log_.merge(log);
  if (slurm_signals_ranks_) return;
  for (const protocol::RankReport& report : ranks_.reports()) make_up(report.rank);
}

// A repeat that Slurm has sent the rank must not stand for the job's next signal.
StepSignals::Counts StepSignals::had_by(Rank rank) const {
  Counts had = had_.contains(rank) ? had_.at(rank) : Counts();
  if (!slurm_signals_ranks_) return had;
  Counts capped;
  for (int number = 1; number < had.end(); ++number)
    capped.raise(number,
                 std::min(had.of(number), std::max(own_->of(number), log_.sent.of(number))));
  return capped;
}

void StepSignals::on_arrival(Rank rank, const Counts& had) {
  had_[rank] = had;
  make_up(rank);
}

void StepSignals::make_up(Rank rank) {
  const Counts& due = slurm_signals_ranks_ ? *own_ : log_.sent;
  Counts& had = had_[rank];
  const auto process = ranks_.process(rank);
  for (int number = 1; process && number < due.end(); ++number) {
    for (std::uint32_t count = had.of(number); count < due.of(number); ++count) {
      log_info("rank {}: gets Slurm's signal {}", rank, number);
      slurm_signals_ranks_ ? void(process->deliver_to_all(number)) : ranks_.signal(rank, number);
    }
  }
  had.merge(due);
}

std::uint64_t StepSignals::sent_to_ranks_since(const std::optional<Counts>& earlier) const {
  std::uint64_t set = 0;
  for (int number = 1; slurm_signals_ranks_ && number < own_->end(); ++number) {
    if (own_->of(number) > earlier->of(number)) set |= std::uint64_t{1} << (number - 1);
  }
  return set;
}

}  // namespace ferry::agent
