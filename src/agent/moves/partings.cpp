#include "agent/moves/partings.h"

#include "base/hostlist.h"
#include "base/log.h"
#include "base/timeouts/moves.h"
#include "protocol/drain/recall.h"

namespace ferry::agent {

Partings::Partings(Context& context, Ranks& ranks, Tree& tree, Gates& gates,
                   std::function<bool(Rank)> is_leaving)
    : context_(context),
      ranks_(ranks),
      tree_(tree),
      gates_(gates),
      is_leaving_(std::move(is_leaving)),
      timer_(context.loop) {}

void Partings::begin(const std::vector<Rank>& group,
                     const std::shared_ptr<image::LocalFiles>& files) {
  std::vector<image::LocalFiles::Member> members;
  image::local::LeftView view;
  for (const Rank rank : group) {
    const auto process = ranks_.process(rank);
    if (!process) continue;
    members.push_back({rank, process->keeper_pid()});
    view = {.store = process->store(), .left_host = process->left_host()};
    departures_[rank] = files;
  }
  files->part(std::move(members), std::move(view));
}

void Partings::end(const std::vector<Rank>& group) {
  for (const Rank rank : group) {
    departures_.erase(rank);
    gates_.open(rank);
  }
}

std::shared_ptr<image::LocalFiles> Partings::files_of(Rank rank) const {
  const auto found = departures_.find(rank);
  return found != departures_.end() ? found->second : nullptr;
}

std::shared_ptr<const image::local::LeftView> Partings::left_view_of(Rank rank) const {
  const auto files = files_of(rank);
  return files ? files->left_view() : nullptr;
}

void Partings::on_arrived(Rank rank, NodeId source, std::shared_ptr<image::LocalCopy> copy) {
  // A rank may have been frozen just before its gate was to open.
  if (!copy) return departures_.contains(rank) ? void() : gates_.open(rank);
  if (std::ranges::count(arrivals_, copy, &Arrival::copy) == 0) {
    const image::local::PartedCopy parted = copy->parted().value();
    Arrival& arrival = arrivals_.emplace_back(source, std::move(copy));
    for (const image::local::PartedRank& each : parted.ranks) arrival.group.insert(each.rank);
    timer_.every(timeouts::drain_tick, [this] {
      report_holds();
      look_for_exits();
      on_rank_change();
    });
  }
  on_rank_change();
  gates_.await_hold(rank, [this] { report_holds(); });
}

void Partings::on_rank_change() {
  arrivals_.remove_if([this](const Arrival& arrival) { return is_over(arrival); });
  if (arrivals_.empty()) timer_.cancel();
}

bool Partings::runs_here(Rank rank) const {
  const auto report = ranks_.find(rank);
  return report && !report->exited;
}

// Opens the gates if the group is whole here.
bool Partings::is_over(const Arrival& arrival) {
  const std::set<Rank>& group = arrival.group;
  if (std::ranges::none_of(group, [this](Rank rank) { return runs_here(rank); })) return true;
  const auto stays_here = [this](Rank rank) { return ranks_.find(rank) && !is_leaving_(rank); };
  if (!std::ranges::all_of(group, stays_here)) return false;
  log_info("ranks {}: the group is whole, and its gates open",
           compress_ranges(std::vector(group.begin(), group.end())));
  for (const Rank rank : group) gates_.open(rank);
  return true;
}

void Partings::report_holds() {
  using namespace protocol::drain;
  for (const Arrival& arrival : arrivals_) {
    if (std::ranges::any_of(arrival.group, [this](Rank rank) { return gates_.is_holding(rank); }))
      context_.mesh.send(arrival.source, net::Topic::recall, RecallMessage(GateHeld{}));
  }
}

// The gate holds an exit, but not a signal that kills. The lowest rank leaves last.
void Partings::look_for_exits() {
  for (const Arrival& arrival : arrivals_) {
    const auto absent =
        std::ranges::find_if(arrival.group, [this](Rank rank) { return !ranks_.find(rank); });
    if (absent == arrival.group.end()) continue;
    tree_.locate(*absent, [this, rank = *absent,
                           alive = lifetime_.watch()](const Tree::RankPosition& found) {
      if (alive.has_ended() || !found.exited) return;
      for (Arrival& each : arrivals_) each.group.erase(rank);
    });
  }
}

std::optional<image::local::PartedCopy> Partings::copy_of(Rank rank) const {
  const auto found = std::ranges::find_if(
      arrivals_, [rank](const Arrival& arrival) { return arrival.group.contains(rank); });
  return found != arrivals_.end() ? found->copy->parted() : std::nullopt;
}

}  // namespace ferry::agent
