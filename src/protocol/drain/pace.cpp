#include "protocol/drain/pace.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/timeouts/planner.h"

namespace ferry::protocol::drain {
namespace {

// Daemons and interrupts take this much of a healthy node for a moment.
constexpr double slowdown_min = 0.15;

// Ranks that compute less than this show nothing of the job's pace.
constexpr double computing_min = 0.1;

using Clocks = PaceSample::OfRank;

std::map<Rank, Clocks> changes_between(const PaceSample& before, const PaceSample& after) {
  std::map<Rank, Clocks> changes;
  for (const auto& [rank, now] : after.ranks) {
    if (!before.ranks.contains(rank)) continue;
    const Clocks& then = before.ranks.at(rank);
    changes[rank] = {now.queued - then.queued, now.ran - then.ran,
                     std::max(now.other_threads - then.other_threads, Duration()),
                     now.waited - then.waited};
  }
  return changes;
}

// A rank would wait for its own threads on any node. One that has time to spare holds nobody up,
// but a rank that is woken counts its time in the queue as waiting too.
Duration held_up_by(const Clocks& rank) {
  const Duration spare = std::max(rank.waited - rank.queued, Duration());
  return std::max(rank.queued - rank.other_threads - spare, Duration());
}

Duration computed_by(const Clocks& rank, Duration length) {
  return std::max(length - rank.queued - rank.waited, Duration());
}

double share_of(Duration part, Duration whole) {
  return whole > Duration() ? to_seconds(part) / to_seconds(whole) : 0;
}

}  // namespace

double drag_between(const Pace& before, const Pace& after) {
  const double usually = after.usual_computing.value_or(share_of(before.computed, before.length));
  if (usually < computing_min || after.length == before.length) return after.slowdown;
  const double lately = share_of(after.computed - before.computed, after.length - before.length);
  return 1 - (1 - after.slowdown) * std::min(1.0, lately / usually);
}

void PaceMeter::note_usual_pace(const PaceSample& at_rest, const PaceSample& first) {
  const Duration length = first.at - at_rest.at;
  if (length < timeouts::pace_window_min) return;
  for (const auto& [rank, clocks] : changes_between(at_rest, first))
    usual_slack_[rank] = share_of(clocks.waited, length);
}

double PaceMeter::usual_slack(Rank rank, double slack_in_drain) const {
  if (usual_slack_.contains(rank)) return std::min(slack_in_drain, usual_slack_.at(rank));
  return std::max(0.0, slack_in_drain - share_of(sums_.agent_ran, sums_.length));
}

// The kernel counts a wait in the queue at its end, so one sample may have more than its length.
void PaceMeter::add(PaceSample sample, const PaceSample& at_rest) {
  const std::optional<PaceSample> before = std::exchange(last_, std::move(sample));
  if (!before) return note_usual_pace(at_rest, *last_);
  const std::map<Rank, Clocks> ranks = changes_between(*before, *last_);
  if (ranks.empty()) return;
  const Duration length = last_->at - before->at;
  const auto count = std::ssize(ranks);
  Duration worst{};
  Duration all{};
  Duration ran{};
  Duration queued{};
  for (const Clocks& rank : std::views::values(ranks)) {
    worst = std::max(worst, held_up_by(rank));
    all += held_up_by(rank);
    queued += rank.queued;
    ran += rank.ran + rank.other_threads;
    sums_.computed += computed_by(rank, length) / count;
  }
  sums_.length += length;

  // The agent may have taken all its time from one rank. From all alike it takes only what the
  // spare CPUs cannot give.
  const Duration agent = last_->agent_ran - before->agent_ran;
  const Duration spare =
      std::max<std::int64_t>(last_->cpus - count, 0) * std::max(length - all / count, Duration());
  const Duration from_all = std::max(agent - spare, Duration());
  Duration by_others = std::max(worst - agent, (all - from_all) / count);
  const bool ranks_share_cpus = count > last_->cpus;
  if (ranks_share_cpus) by_others = std::min(by_others, length - (ran + agent) / last_->cpus);
  by_others = std::clamp(by_others, Duration(), worst);
  held_up_by_others_ += by_others;
  sums_.agent_ran += agent;
  queued_anyway_ += std::max(queued - from_all, Duration()) / count;
  sums_.held_up += std::min(worst - by_others, agent);
}

Pace PaceMeter::pace(double known_slowdown) const {
  Pace pace = sums_;
  const double slowdown = std::max(known_slowdown, share_of(held_up_by_others_, sums_.length));
  pace.slowdown = slowdown >= slowdown_min ? std::min(slowdown, 1.0) : 0;
  if (usual_slack_.empty()) return pace;
  double busy = 0;
  for (const auto& [rank, slack] : usual_slack_)
    busy += (1 - slack) / static_cast<double>(usual_slack_.size());
  pace.usual_computing = busy * (1 - share_of(queued_anyway_, sums_.length));
  return pace;
}

}  // namespace ferry::protocol::drain
