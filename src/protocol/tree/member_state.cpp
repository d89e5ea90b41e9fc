#include "protocol/tree/member_state.h"

#include "base/check.h"

namespace ferry::protocol::tree {
namespace {

// Free memory changes all the time. Reporting every small change would make every node load the
// root.
bool differs_much(std::uint64_t bytes, std::uint64_t reported_bytes) {
  const auto [low, high] = std::minmax(bytes, reported_bytes);
  return high - low > high / 8;
}

}  // namespace

void MemberState::check_invariants() const {
  FERRY_CHECK(!root_broadcast.path.empty() && root_broadcast.path.back() == self.node);
  FERRY_CHECK(parent || root_broadcast.path.size() == 1);
  FERRY_CHECK(!parent || (parent->node != self.node && parent->acknowledged <= table.sequence()));
  FERRY_CHECK(dismissed_at.has_value() == root_broadcast.dismissed);
  FERRY_CHECK(!dismissed_at || facts.ending);
}

bool MemberState::is_sound(const Changes& changes) const {
  return std::ranges::all_of(changes.records, [this](const Record& record) {
    return record.report.node < spec.node_count();
  });
}

bool MemberState::accepts_path(const std::vector<NodeId>& path) const {
  return may_keep_path(path) && (is_leaf() || path.front() < self.node);
}

// A node that is about to retire does not claim the place of a root with a higher number.
bool MemberState::may_keep_path(const std::vector<NodeId>& path) const {
  // A path that names this member would be a cycle, unless the member is a leaf. Paths still name a
  // node that has just retired.
  const auto fits = [this](NodeId node) {
    return node < spec.node_count() && (node != self.node || is_leaf());
  };
  if (path.empty() || path.size() >= route_hops_max) return false;
  return std::ranges::all_of(path, fits) && (is_leaf() || is_closed() || path.front() < self.node);
}

Overview MemberState::overview(const RankTable& rank_table) const {
  Overview overview = rank_table.overview(table);
  overview.facts = facts;
  overview.root = root();
  overview.attended = root_broadcast.attended;
  overview.ledger_entries = job_ledger.entries();
  return overview;
}

void MemberState::sample() {
  if (is_launcher()) return;
  Record record = sampler();
  record.report.node = self.node;
  record.report.incarnation = self.incarnation;
  if (retired) record.report.cordon = Cordon::drained;
  std::erase_if(handovers, [this](const auto& entry) {
    return now - entry.second.second > timing.rejoin_timeout;
  });
  for (const auto& [rank, what_and_when] : handovers)
    record.handovers.push_back(what_and_when.first);
  facts.launched |= !record.predecessors.empty();
  record.finished = finished && !record.owes_output;  // it may have been given some since
  record.in_touch = true;
  record.version = own.version;
  const auto free_bytes =
      std::exchange(record.report.free_memory_bytes, own.report.free_memory_bytes);
  if (record == own && !differs_much(free_bytes, own.report.free_memory_bytes)) return;

  record.report.free_memory_bytes = free_bytes;
  own = std::move(record);
  enter_own_record();
}

void MemberState::enter_own_record() {
  ++own.version;
  table.take(self.node, {.records = {own}}, now);
}

void MemberState::merge(const Facts& heard) {
  merge(heard.signals);
  merge(heard.step_signals);
  merge(heard.node_timeout);
  facts.launched |= heard.launched;
  if (heard.launcher > facts.launcher) {
    facts.launcher = heard.launcher;
    rerouted = news_for_children = true;
  }
  if (!heard.ending || !heard.ending->binding) return;
  // Only this member's own root can make it final.
  end({.job_exit = heard.ending->job_exit, .has_missed_ranks = heard.ending->has_missed_ranks});
  facts.ending->has_missed_ranks &= heard.ending->has_missed_ranks;
  facts.ending->told_launcher |= heard.ending->told_launcher;
  if (facts.ending->settled.empty()) facts.ending->settled = heard.ending->settled;
  facts.ending->is_ordered |= heard.ending->is_ordered;
}

void MemberState::merge(const SignalLog& log) {
  for (const int number : log.since(facts.signals)) actions.emplace_back(Signalled{number});
  news_for_children |= facts.signals.merge(log);
}

void MemberState::merge(const StepSignalLog& log) {
  if (!facts.step_signals.merge(log)) return;
  news_for_children = true;
  actions.emplace_back(StepSignalled{facts.step_signals});
}

void MemberState::merge(const NodeTimeout& node_timeout) {
  const auto [version, length] = node_timeout;
  if (version == 0 || node_timeout <= facts.node_timeout) return;
  if (length <= 0s || length > timeouts::given_time_max) return;
  facts.node_timeout = node_timeout;
  timing = Timing(length);
  news_for_parent = news_for_children = true;
  actions.emplace_back(Retimed{length});
}

void MemberState::merge(const history::Gossip& gossip, history::PeerVersions& neighbour) {
  for (history::Event& event : event_history.hear(gossip, neighbour)) {
    if (is_launcher()) actions.emplace_back(Learned{std::move(event)});
  }
}

void MemberState::merge(const ledger::News& news, ledger::Neighbour& neighbour) {
  for (const ledger::Entry& entry : news.entries) merge(entry);
  job_ledger.note_positions(news, neighbour);
}

// A replacement spreads at once, since any node may have to call the new machine. A roll's entries
// go with its roll calls, and a hold with the report that shows its effect.
void MemberState::merge(const ledger::Entry& entry) {
  if (ledger::node_of(entry) >= spec.node_count() || !job_ledger.merge(entry)) return;
  const bool bears_on_holds = std::holds_alternative<ledger::Hold>(entry) ||
                              std::holds_alternative<ledger::RollStep>(entry);
  if (bears_on_holds) actions.emplace_back(HoldNews{entry});
  const auto* replacement = std::get_if<ledger::Replacement>(&entry);
  if (replacement == nullptr) return;
  const auto& [node, machine] = *replacement;
  table.note_generation(node, machine.generation(), now);
  if (!machine.supersedes(spec.nodes[node])) return;
  news_for_parent = news_for_children = true;
  if (node == self.node) return table.note_replaced(self, now);
  actions.emplace_back(MachineReplaced{*replacement});
}

void MemberState::end(const Ending& ending) {
  if (facts.ending) return;
  facts.ending = ending;
  facts.ending->has_missed_ranks &= !surely_hosts(own.report);
  ended_at = now;
  news_for_parent = news_for_children = true;
  actions.emplace_back(Ended{ending.job_exit});
}

void MemberState::order_stop(const JobExit& job_exit) {
  is_stop_unconfirmed |= is_launcher() && !facts.ending;
  end({.job_exit = job_exit, .has_missed_ranks = true});
  facts.ending->is_ordered = news_for_parent = true;
}

void MemberState::adopt(RootBroadcast next) {
  next.dismissed |= root_broadcast.dismissed;
  rerouted |= next.path != root_broadcast.path || next.attended != root_broadcast.attended;
  news_for_children |= next.roll_call != root_broadcast.roll_call;
  if (root_broadcast.attended && !next.attended) launcher_lost_at = now;
  if (!root_broadcast.attended && next.attended) launcher_came_at = now;
  if (next.dismissed && !dismissed_at) {
    dismissed_at = now;
    news_for_children = true;
    actions.emplace_back(Dismissed{});
  }
  root_broadcast = std::move(next);
}

}  // namespace ferry::protocol::tree
