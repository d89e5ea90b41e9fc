// An errand's attempts: which ranks go where, and what follows a failure. errand_end.cpp has the
// rest.
#include "agent/moves/errand.h"

#include "agent/moves/memory.h"
#include "base/log.h"
#include "protocol/move/placement.h"

namespace ferry::agent {
namespace {

using move::Ending;
using move::Remedy;

constexpr std::uint32_t attempts_max = 24;
constexpr std::uint32_t aborts_max = 4;  // each has stalled the job

// Any obstacle may pass soon: a name lookup opens a socket for a moment. An order with a timeout
// waits for a transient obstacle until that timeout.
constexpr std::uint32_t postponements_max = 4;
constexpr Duration first_postponement = 100ms;
constexpr Duration waiting_postponement = 200ms;

constexpr Duration fork_gate_lease = 1s;  // renewed at every tick

// A survey can be a heartbeat old, and a node that has just started may be missing from it.
constexpr std::uint32_t surveys_without_room_max = 10;

// A node that is in touch hears a heartbeat, or the reply to its own, every second.
constexpr Duration cut_off_after = 2s;

// The rank's own booking, from an attempt whose end that node has missed. It yields to a new one.
std::optional<NodeId> still_booked(Rank rank, std::span<const protocol::NodeView> nodes,
                                   const std::set<NodeId>& shunned) {
  for (const auto& [report, in_touch] : nodes) {
    const bool booked =
        std::ranges::any_of(report.moves, [&, node = report.node](const auto& move) {
          return move.rank == rank && move.destination == node;
        });
    if (booked && in_touch && !shunned.contains(report.node)) return report.node;
  }
  return std::nullopt;
}

}  // namespace

Errand::Errand(Site& site, std::optional<std::vector<Rank>> ranks, Handover* handover,
               move::Terms terms)
    : site_(site),
      ranks_(std::move(ranks)),
      handover_(handover),
      terms_(terms),
      deadline_(site.context.loop),
      tick_(site.context.loop) {
  terms_.accepted = site.context.spec.accepted;
  amend(terms);
  tick_.every(tick_interval, [this] {
    oversee_precopies();
    close_fork_gates();
    report_progress();
    site_.on_change();
  });
}

void Errand::add_client(std::shared_ptr<Client> client) {
  std::erase_if(clients_, [](const auto& old) { return old->is_gone() && !old->can_come_back; });
  clients_.push_back(std::move(client));
}

void Errand::amend(const move::Terms& terms) {
  if (!terms.only.empty()) terms_.only = terms.only;
  if (terms.bytes_per_second > 0) terms_.bytes_per_second = terms.bytes_per_second;
  for (const std::string& loss : terms.accepted) {
    if (std::ranges::count(terms_.accepted, loss) == 0) terms_.accepted.push_back(loss);
  }
  if (!terms.timeout) return;
  due_ = Clock::now() + *terms.timeout;
  deadline_.after(*terms.timeout, [this, seconds = to_seconds(*terms.timeout)] {
    call_off(fmt::format("timed out after {:g} s", seconds));
  });
}

void Errand::call_off(const std::string& reason) {
  if (called_off()) return;
  called_off_ = reason;
  surveying_.reset();
  for (Outgoing& outgoing : moves_) outgoing.abort(reason, Remedy::none);
  site_.on_change();
}

bool Errand::advance() {
  collect_outcomes();
  if (!called_off()) {
    if (!surveying_ && !startable().empty()) ask_for_survey();
    freeze_together();
  }
  if (!moves_.empty()) {
    obstacle_.clear();
    return false;
  }
  if (!called_off()) obstacle_ = find_obstacle();
  if (!called_off() && !obstacle_.empty()) return false;
  complete();
  return true;
}

void Errand::collect_outcomes() {
  moves_.remove_if([this](const Outgoing& outgoing) {
    if (!outgoing.finished()) return false;
    records_[outgoing.rank()].forks = outgoing.found_child();
    note(outgoing.outcome());
    return true;
  });
}

void Errand::note(move::Outcome outcome) {
  debug("move of rank {} to {} ended in its {} phase: {}", outcome.rank,
        site_.name_of(outcome.destination), name_of(outcome.last_phase), outcome.reason);
  // A node that hears from nobody has learned nothing about the destination.
  const bool cut_off = Clock::now() - site_.context.mesh.heard_at() > cut_off_after;
  if (cut_off && outcome.remedy == Remedy::try_elsewhere) outcome.remedy = Remedy::try_later;
  const bool again = plan_another_attempt(outcome);
  if (!again) records_[outcome.rank].closed_at = Clock::now();
  uncharged_messages_ += outcome.control_messages;
  Record& record = records_[outcome.rank];
  record.postponed.reset();
  if (again && postpones(outcome.remedy) && outcome.ending == Ending::refused) {
    record.postponed = std::move(outcome);
  } else {
    publish(std::move(outcome));
  }
}

void Errand::publish(move::Outcome outcome) {
  outcome.cause = terms_.cause;
  outcome.control_messages = std::exchange(uncharged_messages_, 0);
  if (!terms_.dry_run) site_.tree.record(outcome);
  outcomes_.push_back(std::move(outcome));
}

bool Errand::plan_another_attempt(const move::Outcome& outcome) {
  Record& record = records_[outcome.rank];
  const bool waits = outcome.remedy == Remedy::wait && due_ != never;
  record.attempts += waits ? 0 : 1;
  record.aborts += outcome.ending == Ending::aborted ? 1 : 0;
  record.last_reason = outcome.reason;
  if (outcome.remedy == Remedy::try_elsewhere) record.shunned.insert(outcome.destination);
  if (waits) {
    record.next_attempt = Clock::now() + waiting_postponement;
  } else if (postpones(outcome.remedy)) {
    if (record.postponements == postponements_max) return false;
    record.next_attempt = Clock::now() + first_postponement * (1 << record.postponements++);
  }
  const bool nowhere_else = !terms_.only.empty() && !named_but_untried(outcome.rank);
  return outcome.remedy != Remedy::none && !nowhere_else && !called_off() &&
         record.attempts < attempts_max && record.aborts < aborts_max;
}

// The source as its own destination stands for none.
void Errand::refuse(Rank rank, std::string reason) {
  note({.rank = rank,
        .source = site_.context.self,
        .destination = site_.context.self,
        .epoch = site_.ranks.find(rank)->epoch,
        .reason = std::move(reason)});
}

// The ranks of the order that run here.
std::vector<Rank> Errand::wanted() const {
  std::vector<Rank> ranks;
  for (const protocol::RankReport& report : site_.ranks.reports()) {
    if (report.exited || (ranks_ && std::ranges::count(*ranks_, report.rank) == 0)) continue;
    ranks.push_back(report.rank);
  }
  return ranks;
}

std::vector<Rank> Errand::remaining() const {
  std::vector<Rank> ranks = wanted();
  std::erase_if(
      ranks, [this](Rank rank) { return records_.contains(rank) && records_.at(rank).closed_at; });
  return ranks;
}

std::vector<Rank> Errand::startable() const {
  std::vector<Rank> ranks = remaining();
  std::erase_if(ranks, [this](Rank rank) {
    return site_.leaving.contains(rank) ||
           site_.ranks.find(rank)->stage == protocol::RankStage::started ||
           (records_.contains(rank) && Clock::now() < records_.at(rank).next_attempt);
  });
  return ranks;
}

void Errand::ask_for_survey() {
  surveying_ = std::make_shared<Errand*>(this);
  site_.survey([asker = std::weak_ptr(surveying_)](const move::Survey& survey) {
    if (const auto errand = asker.lock()) (*errand)->start_moves(survey);
  });
}

void Errand::start_moves(const move::Survey& survey) {
  surveying_.reset();
  uncharged_messages_ += survey.messages;
  site_.on_change();
  if (survey.nodes.size() != site_.context.spec.node_count()) return;
  std::vector<move::Traveller> travellers;
  for (const Rank rank : startable()) {
    const int pid = site_.ranks.find(rank)->pid;
    travellers.push_back({rank, private_memory_bytes(pid), records_[rank].shunned});
  }
  const auto chosen = move::place(travellers, site_.context.self, survey.nodes, terms_.only);
  for (move::Traveller& traveller : travellers) traveller.memory_bytes = 0;
  const auto slots = move::place(travellers, site_.context.self, survey.nodes, terms_.only);

  for (std::size_t index = 0; index < travellers.size(); ++index) {
    const Rank rank = travellers[index].rank;
    if (!chosen[index] && !site_.tree.sees_every_rank()) {
      // This may be the wrong side of a partition. That heals, or else the job stops.
      records_[rank].next_attempt = Clock::now() + tick_interval;
      continue;
    }
    const auto destination = chosen[index] ? chosen[index]
                             : terms_.only.empty()
                                 ? still_booked(rank, survey.nodes, travellers[index].shunned)
                                 : named_but_untried(rank);
    destination ? start_move(rank, *destination, survey.nodes)
                : lack_room(rank, slots[index].has_value());
  }
}

void Errand::start_move(Rank rank, NodeId destination, std::span<const protocol::NodeView> nodes) {
  const Location here{site_.context.self, site_.ranks.find(rank)->epoch};
  std::vector<NodeId> witnesses = move::choose_witnesses(rank, here.node, destination, nodes);
  // A node that has just failed as a destination may be dead, though the survey still lists it.
  std::ranges::partition(witnesses,
                         [&](NodeId node) { return !records_[rank].shunned.contains(node); });
  moves_.emplace_back(
      site_,
      move::Source::Plan{site_.issue_seat(), rank, here, destination, std::move(witnesses),
                         terms_.dry_run, site_.impatient_until},
      AcceptedLosses{terms_.accepted}, fence::roster_of(nodes));
}

// A node that the user named is asked even if the survey speaks against it, and gives its reason.
std::optional<NodeId> Errand::named_but_untried(Rank rank) const {
  for (const NodeId node : terms_.only) {
    if (!records_.at(rank).shunned.contains(node)) return node;
  }
  return std::nullopt;
}

void Errand::lack_room(Rank rank, bool has_slot) {
  Record& record = records_[rank];
  record.next_attempt = Clock::now() + tick_interval;
  if (++record.surveys_without_room < surveys_without_room_max) return;
  if (record.attempts > 0) {
    record.closed_at = Clock::now();
  } else if (has_slot) {
    refuse(rank, fmt::format("too little memory: no node with a free slot has the {} MiB it needs",
                             private_memory_bytes(site_.ranks.find(rank)->pid) / mebibyte));
  } else {
    refuse(rank,
           "no room: no other node has a free slot; undrain one, or start with more --spares");
  }
}

// A rank that was found with a child must not start the next one before it is frozen.
void Errand::close_fork_gates() {
  for (const Rank rank : remaining()) {
    const auto leaving = site_.leaving.find(rank);
    const bool flushed = leaving != site_.leaving.end() && leaving->second->has_flushed();
    if (called_off() || flushed || !records_.contains(rank) || !records_.at(rank).forks) continue;
    if (site_.ranks.backlog(rank) == 0)
      site_.ranks.tell(rank, protocol::CloseForkGate{fork_gate_lease});
  }
}

// The job should stall once: all give up pre-copy together, and none freezes during another's.
void Errand::oversee_precopies() {
  std::vector<move::PrecopyState> states;
  for (const Outgoing& outgoing : moves_) {
    if (const auto state = outgoing.precopy_state()) states.push_back(*state);
  }
  const auto precopying = [](const Outgoing& outgoing) { return outgoing.machine().precopying(); };
  if (states.empty() || std::ranges::none_of(moves_, precopying)) return;
  const bool has_time = move::has_time_to_precopy(states, Clock::now(), due_);
  for (Outgoing& outgoing : moves_)
    has_time ? outgoing.keep_waiting() : outgoing.cut_precopy_short();
}

void Errand::freeze_together() {
  const auto preparing = [](const Outgoing& outgoing) { return outgoing.machine().preparing(); };
  if (surveying_ || std::ranges::any_of(moves_, preparing)) return;
  for (Outgoing& outgoing : moves_) {
    if (outgoing.machine().prepared() && outgoing.at_rest()) outgoing.proceed();
  }
}

}  // namespace ferry::agent
