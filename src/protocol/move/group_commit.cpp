#include "protocol/move/group_commit.h"

#include <fmt/core.h>

#include <algorithm>

namespace ferry::protocol::move {
namespace {

// Every companion was booked before the consent, so one that is unknown has ended.
std::optional<DestinationAborted> find_failure(const Destination& arrival,
                                               const Arrivals& arrivals) {
  for (const auto& [rank, move] : arrival.companions()) {
    const auto found = arrivals.find(move);
    if (found != arrivals.end() && !found->second->has_failed()) continue;
    const std::string why = found != arrivals.end() ? found->second->abort_reason().reason : "";
    return DestinationAborted{describe_staying(rank, why), RetryPolicy::wait};
  }
  return std::nullopt;
}

}  // namespace

std::vector<Verdict> decide(const Arrivals& arrivals) {
  const auto can_commit = [&](const Companion& each) {
    return arrivals.at(each.move)->can_commit();
  };
  std::vector<Verdict> verdicts;
  for (const auto& [move, arrival] : arrivals) {
    if (!arrival->is_undecided()) continue;
    if (auto failure = find_failure(*arrival, arrivals)) {
      verdicts.push_back({move, std::move(failure)});
    } else if (arrival->can_commit() && std::ranges::all_of(arrival->companions(), can_commit)) {
      verdicts.push_back({move, std::nullopt});
    }
  }
  return verdicts;
}

std::string describe_staying(Rank companion, const std::string& reason) {
  return fmt::format("it moves together with rank {}, which stays{}{}", companion,
                     reason.empty() ? "" : ": ", reason);
}

}  // namespace ferry::protocol::move
