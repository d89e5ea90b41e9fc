// Whether an errand is over, and what it tells those who wait for it.
#include "agent/moves/errand.h"
#include "agent/moves/memory.h"
#include "base/hostlist.h"

namespace ferry::agent {

using move::Ending;

constexpr Duration exit_patience = 5s;

// With no move of its own under way: what the errand still waits for, if anything.
std::string Errand::find_obstacle() {
  if (surveying_) return "the root of the job to answer";
  for (const Rank rank : remaining()) {
    if (site_.leaving.contains(rank)) return fmt::format("another move of rank {}", rank);
    if (records_.contains(rank) && records_.at(rank).postponed)
      return fmt::format("rank {}: {}", rank, records_.at(rank).last_reason);
    const bool starting = site_.ranks.find(rank)->stage == protocol::RankStage::started;
    if (!starting && !site_.tree.sees_every_rank()) return "nodes that are out of touch";
    return fmt::format("{} rank {}", starting ? "MPI_Init in" : "room for", rank);
  }
  if (!is_drain()) return "";
  for (const Rank rank : wanted()) {
    if (may_be_exiting(rank)) return fmt::format("rank {} to exit", rank);
  }
  return find_failure().empty() ? handover_->advance(!listeners_.empty()) : "";
}

// Its move has failed, but that is no failure of the drain if the rank was on its way out.
bool Errand::may_be_exiting(Rank rank) const {
  const Duration since = Clock::now() - *records_.at(rank).closed_at;
  const protocol::RankReport report = *site_.ranks.find(rank);
  if (report.stage == protocol::RankStage::finalized && since < tick_interval) return true;
  return since < exit_patience && private_memory_bytes(report.pid) == 0;
}

std::string Errand::find_failure() const {
  std::vector<Rank> stuck;
  for (const auto& [rank, record] : records_) {
    if (!record.last_reason.empty() && site_.hosts(rank)) stuck.push_back(rank);
  }
  std::ranges::copy(remaining(), std::back_inserter(stuck));
  for (const move::Outcome& outcome : outcomes_) {
    if (outcome.ending != Ending::committed || outcome.arrived()) continue;
    return fmt::format("rank {}: {}", outcome.rank, outcome.reason);
  }
  if (stuck.empty()) return "";
  const bool one = std::ranges::count(stuck, stuck.front()) == std::ssize(stuck);
  return fmt::format("{} {} still {} on {}", one ? "rank" : "ranks", compress_ranges(stuck),
                     one ? "runs" : "run", site_.name_of(site_.context.self));
}

void Errand::report_progress() {
  move::Progress progress{.waiting_for = obstacle_};
  for (const Outgoing& outgoing : moves_) progress.moves.push_back(outgoing.progress());
  for (const auto& client : clients_) client->tell(progress);
}

void Errand::complete() {
  for (auto& [rank, record] : records_) {
    if (record.postponed && site_.hosts(rank)) publish(*record.postponed);
  }
  move::Completion completion{find_failure(), outcomes_};
  if (called_off() && (is_drain() || !completion.failure.empty())) {
    completion.failure =
        fmt::format("{}{}{}", called_off_, obstacle_.empty() ? "" : ", waiting for " + obstacle_,
                    completion.failure.empty() ? "" : "; " + completion.failure);
  }
  for (const Rank rank : ranks_.value_or(std::vector<Rank>())) {
    const bool left = std::ranges::any_of(outcomes_, [&](const move::Outcome& outcome) {
      return outcome.rank == rank && outcome.ending == Ending::committed;
    });
    if (!left && !site_.hosts(rank)) completion.elsewhere.push_back(rank);
  }
  for (const auto& client : clients_) client->tell(completion);
  if (is_drain()) tell_listeners(completion.failure);
}

// They do not get the outcomes, so one rank's reason stands for all.
void Errand::tell_listeners(std::string failure) {
  for (const auto& [rank, record] : records_) {
    if (failure.empty() || called_off() || record.last_reason.empty() || !site_.hosts(rank))
      continue;
    failure += fmt::format("; rank {} did not move: {}", rank, record.last_reason);
    break;
  }
  if (!failure.empty()) {
    const bool unheard = std::ranges::all_of(clients_, &Client::is_gone);
    site_.tree.record(Note{Note::Kind::drain_failed, failure, unheard});
  }
  for (const OnEnd& on_end : listeners_) on_end(failure);
}

}  // namespace ferry::agent
