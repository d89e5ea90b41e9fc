#include "protocol/tree/node_table.h"

#include <tuple>

namespace ferry::protocol::tree {

bool surely_hosts(const NodeReport& report) {
  const auto has_won = [&](const MoveReport& move) {
    return move.destination == report.node && move.phase > MovePhase::commit;
  };
  const auto is_sure = [&](const RankReport& rank) {
    return !rank.exited && std::ranges::none_of(report.moves, [&](const MoveReport& move) {
      return move.rank == rank.rank && move.source == report.node &&
             move.phase == MovePhase::commit;
    });
  };
  return std::ranges::any_of(report.ranks, is_sure) || std::ranges::any_of(report.moves, has_won);
}

bool NodeTable::take(NodeId voucher, const Changes& changes, Instant now) {
  bool touch_changed = false;
  for (const Record& record : changes.records) {
    Row& row = learn(record, now);
    const bool in_touch = record.in_touch && !replaced_.contains(record.identity());
    touch_changed |= vouch(row, voucher, in_touch, now);
  }
  return touch_changed;
}

bool NodeTable::withdraw(NodeId voucher, Instant now) {
  bool touch_changed = false;
  for (auto& [identity, row] : rows_) touch_changed |= vouch(row, voucher, false, now);
  return touch_changed;
}

void NodeTable::take_history(NodeId parent, const Changes& history, Instant now) {
  replica_of_ = history.through > 0 ? std::optional(parent) : std::nullopt;
  if (history.through > 0) copied_at_ = now;
  for (const Record& record : history.records) {
    Row& row = learn(record, now);
    if (row.in_touch_with_root && !record.in_touch && !row.record.in_touch) row.lost_at = now;
    row.in_touch_with_root = record.in_touch;
  }
}

NodeTable::Row& NodeTable::learn(const Record& record, Instant now) {
  for (const Incarnation old : record.predecessors) note_replaced({record.report.node, old}, now);
  const auto [place, is_new] = rows_.try_emplace(record.identity(), Row{.lost_at = now});
  Row& row = place->second;
  if (is_new || record.version > row.record.version) {
    row.record = record;
    row.summary = summarize(record.report);
    row.record.in_touch = !row.vouchers.empty();
    row.stamp = ++sequence_;
  }
  if (is_new) note_successor_of_first_agent(record.report.node, now);
  return row;
}

// The root that has invited the successor may never have heard of the first agent.
void NodeTable::note_successor_of_first_agent(NodeId node, Instant now) {
  const std::ranges::subrange agents(rows_.lower_bound({node, 0}),
                                     rows_.lower_bound({node + 1, 0}));
  const auto first = std::ranges::find_if(
      agents, [](const auto& each) { return each.second.record.is_of_launch; });
  if (first != agents.end() && std::ranges::distance(agents) > 1) note_replaced(first->first, now);
}

bool NodeTable::vouch(Row& row, NodeId voucher, bool in_touch, Instant now) {
  std::erase(row.vouchers, voucher);
  if (in_touch) row.vouchers.push_back(voucher);
  if (row.record.in_touch == !row.vouchers.empty()) return false;
  row.record.in_touch = !row.vouchers.empty();
  row.in_touch_with_root = false;
  row.was_in_touch = true;
  row.lost_at = now;
  row.stamp = ++sequence_;
  return true;
}

void NodeTable::note_replaced(Identity agent, Instant now) {
  const auto place = rows_.find(agent);
  if (!replaced_.add(agent) || place == rows_.end()) return;
  Row& row = place->second;
  while (!row.vouchers.empty()) vouch(row, row.vouchers.back(), false, now);
}

void NodeTable::note_generation(NodeId node, Generation generation, Instant now) {
  replaced_.note_generation(node, generation);
  const auto end = rows_.lower_bound({node, make_incarnation(generation, 0)});
  for (auto place = rows_.lower_bound({node, 0}); place != end; ++place)
    note_replaced(place->first, now);
}

std::vector<Incarnation> NodeTable::incarnations_of(NodeId node) const {
  std::vector<Incarnation> incarnations;
  for (auto place = rows_.lower_bound({node, 0}); place != rows_.end(); ++place) {
    if (place->first.node != node || incarnations.size() == ReplacedAgents::broadcast_max) break;
    if (!replaced_.contains(place->first)) incarnations.push_back(place->first.incarnation);
  }
  return incarnations;
}

void NodeTable::prune(Instant limit) {
  std::erase_if(rows_, [&](const auto& entry) {
    const Row& row = entry.second;
    return !row.record.in_touch && row.record.report.ranks.empty() && row.lost_at < limit &&
           latest_incarnation(entry.first.node) != &row;
  });
}

Changes NodeTable::changes_after(std::uint64_t sequence) const {
  Changes changes{.after = sequence, .through = sequence_};
  if (sequence == sequence_) return changes;
  for (const auto& [identity, row] : rows_) {
    if (row.stamp > sequence) changes.records.push_back(row.record);
  }
  return changes;
}

const NodeTable::Row* NodeTable::find(Identity identity) const {
  const auto place = rows_.find(identity);
  return place == rows_.end() ? nullptr : &place->second;
}

const NodeTable::Row* NodeTable::latest_incarnation(NodeId node) const {
  const auto liveness_order = [this](const Row& row) {
    return std::tuple(!replaced_.contains(row.record.identity()), row.record.in_touch,
                      row.in_touch_with_root, row.lost_at);
  };
  const Row* latest = nullptr;
  for (auto place = rows_.lower_bound({node, 0}); place != rows_.end(); ++place) {
    if (place->first.node != node) break;
    if (latest == nullptr || liveness_order(place->second) > liveness_order(*latest)) {
      latest = &place->second;
    }
  }
  return latest;
}

bool NodeTable::in_touch(NodeId node) const {
  const Row* row = latest_incarnation(node);
  return row != nullptr && row->record.in_touch;
}

bool NodeTable::is_open(NodeId node) const {
  const Row* row = latest_incarnation(node);
  return row != nullptr && row->record.in_touch && row->record.report.cordon == Cordon::open;
}

std::optional<NodeId> NodeTable::lowest_open() const {
  for (const auto& [identity, row] : rows_) {
    if (row.record.in_touch && row.record.report.cordon == Cordon::open) return identity.node;
  }
  return std::nullopt;
}

bool NodeTable::vouches_for(NodeId voucher, NodeId node) const {
  const Row* row = latest_incarnation(node);
  return row != nullptr && std::ranges::count(row->vouchers, voucher) > 0;
}

std::vector<NodeView> NodeTable::views(NodeId node_count) const {
  std::vector<NodeView> views;
  views.reserve(node_count);
  for (NodeId node = 0; node < node_count; ++node) {
    const Row* row = latest_incarnation(node);
    views.push_back(row != nullptr ? NodeView{row->summary, row->record.in_touch}
                                   : NodeView{.report = {.node = node}});
  }
  return views;
}

bool NodeTable::hosts_ranks() const {
  return std::ranges::any_of(rows_, [](const auto& entry) {
    return entry.second.record.in_touch && surely_hosts(entry.second.record.report);
  });
}

}  // namespace ferry::protocol::tree
