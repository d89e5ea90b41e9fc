#include "agent/moves/partings.h"

#include "base/hostlist.h"
#include "base/log.h"
#include "base/overloaded.h"
#include "base/timeouts/moves.h"

namespace ferry::agent {

using protocol::drain::Parting;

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

void Partings::end(const std::vector<Rank>& group, bool is_still_parted) {
  for (const Rank rank : group) {
    departures_.erase(rank);
    is_still_parted ? gates_.ease(rank) : gates_.open(rank);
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
    std::set<Rank> group;
    for (const image::local::PartedRank& each : parted.ranks) group.insert(each.rank);
    arrivals_.emplace_back(Parting::at_destination(context_.self, source, std::move(group)),
                           std::move(copy), ranks_.process(rank)->store());
    timer_.every(timeouts::drain_tick, [this] {
      look_for_exits();
      note_holds();
    });
  }
  advance();
  gates_.await_hold(rank, [this] { note_holds(); });
}

// A rank that is in its commit may still arrive.
void Partings::on_job_end() {
  has_job_ended_ = true;
  advance();
}

void Partings::advance() {
  for (Arrival& arrival : arrivals_) advance(arrival);
  arrivals_.remove_if(
      [](const Arrival& arrival) { return arrival.parting.state() == Parting::State::over; });
  if (arrivals_.empty()) timer_.cancel();
}

void Partings::advance(Arrival& arrival) {
  using namespace protocol::drain;
  Parting& parting = arrival.parting;
  if (has_job_ended_) parting.on_job_end();
  parting.advance(view_of(parting.group()), Clock::now());
  const auto open = [&](OpenGate order) {
    const std::vector group(parting.group().begin(), parting.group().end());
    log_info("ranks {}: {}, and its gates open", compress_ranges(group),
             has_job_ended_ ? "the group's job is ending" : "the group is whole");
    for (const Rank rank : group) order.is_still_parted ? gates_.ease(rank) : gates_.open(rank);
  };
  const auto report = [this](Parting::ReportHold hold) {
    context_.mesh.send(hold.to, net::Topic::recall, RecallMessage(GateHeld{}));
  };
  for (const Parting::Action& action : parting.take_actions())
    std::visit(Overloaded{open, report, [](const auto&) {}}, action);  // the rest are the source's
  if (arrival.store) arrival.store->set_parted(parting.state() != Parting::State::over);
}

Parting::View Partings::view_of(const std::set<Rank>& group) const {
  Parting::View view;
  for (const Rank rank : group) {
    const auto report = ranks_.find(rank);
    if (report && report->exited) view.exited.insert(rank);
    if (report && !report->exited) view.running[rank] = report->epoch;
    if (is_leaving_(rank)) view.leaving.insert(rank);
  }
  return view;
}

void Partings::note_holds() {
  const auto is_holding = [this](Rank rank) { return gates_.is_holding(rank); };
  for (Arrival& arrival : arrivals_) {
    if (std::ranges::any_of(arrival.parting.group(), is_holding)) arrival.parting.on_held();
  }
  advance();
}

// The gate holds an exit, but not a signal that kills. The lowest rank leaves last.
void Partings::look_for_exits() {
  for (const Arrival& arrival : arrivals_) {
    const std::set<Rank>& group = arrival.parting.group();
    const auto absent =
        std::ranges::find_if(group, [this](Rank rank) { return !ranks_.find(rank); });
    if (absent == group.end()) continue;
    tree_.locate(*absent, [this, rank = *absent,
                           alive = lifetime_.watch()](const Tree::RankPosition& found) {
      if (alive.has_ended() || !found.exited) return;
      for (Arrival& each : arrivals_) each.parting.on_exited_elsewhere(rank);
    });
  }
}

const Partings::Arrival* Partings::find_arrival(Rank rank) const {
  const auto found = std::ranges::find_if(
      arrivals_, [rank](const Arrival& arrival) { return arrival.parting.group().contains(rank); });
  return found != arrivals_.end() ? &*found : nullptr;
}

std::optional<image::local::PartedCopy> Partings::copy_of(Rank rank) const {
  const Arrival* const arrival = find_arrival(rank);
  return arrival != nullptr ? arrival->copy->parted() : std::nullopt;
}

}  // namespace ferry::agent
