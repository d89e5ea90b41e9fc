#include "protocol/tree/rank_table.h"

#include <utility>

namespace ferry::protocol::tree {

RankTable::RankTable(const JobSpec& spec, Instant now, bool trust_indirect_reports)
    : node_count_(spec.node_count()), trust_indirect_reports_(trust_indirect_reports) {
  for (const NodeId node : spec.first_nodes) {
    entries_.push_back({.view = {.location = {node, 0}}, .missing_since = now});
  }
}

void RankTable::update(const NodeTable& table, Instant now) {
  if (std::exchange(sequence_, table.sequence()) == table.sequence()) return;
  for (Entry& entry : entries_) {
    if (entry.view.accounted) entry.missing_since = now;
    if (entry.moving) entry.move_ended = now;
    entry.view.accounted = entry.view.exited;
    entry.moving = entry.claimed = false;
  }
  for (const auto& [identity, row] : table.rows()) enter_ranks(row);
  for (const auto& [identity, row] : table.rows()) enter_handovers(row, now);
  for (const auto& [identity, row] : table.rows()) enter_moves(row);
  enter_doubts(table, now);
  accounted_ = std::ranges::count_if(entries_, [](const Entry& e) { return e.view.accounted; });
  exited_ = std::ranges::count_if(entries_, [](const Entry& e) { return e.view.exited; });
  has_moves_ = std::ranges::any_of(entries_, &Entry::moving);
  has_freezes_ = std::ranges::any_of(
      entries_, [](const Entry& e) { return e.moving && e.move->phase >= MovePhase::flush; });
  draining_nodes_.clear();
  for (const auto& [identity, row] : table.rows()) {
    if (present(row) && row.record.report.drain_under_way)
      draining_nodes_[identity.node] = row.record.report.stalls_ready;
  }
}

bool RankTable::present(const NodeTable::Row& row) const {
  return row.record.in_touch || (trust_indirect_reports_ && row.in_touch_with_root);
}

void RankTable::enter_ranks(const NodeTable::Row& row) {
  const NodeReport& report = row.record.report;
  for (const RankReport& rank : report.ranks) {
    if (rank.rank >= entries_.size()) continue;
    Entry& entry = entries_[rank.rank];
    if (rank.epoch < entry.view.location.epoch) continue;
    if (rank.epoch > entry.view.location.epoch || !entry.host) entry.move.reset();
    const bool exited = rank.exited || entry.view.exited;
    entry.view = {{report.node, rank.epoch}, rank.pid, rank.stage, exited, exited || present(row)};
    entry.host = report.incarnation;
    entry.exit_status |= rank.exit_status;
    entry.programs = rank.stage == RankStage::started ? 0 : rank.program.number + 1;
  }
}

void RankTable::enter_handovers(const NodeTable::Row& row, Instant now) {
  for (const auto& [rank, to] : row.record.handovers) {
    if (rank >= entries_.size() || to.node >= node_count_) continue;
    Entry& entry = entries_[rank];
    if (to.epoch <= entry.view.location.epoch) continue;
    entry.view.location = to;
    entry.view.accounted = entry.view.exited;
    entry.host.reset();
    entry.move = {rank, row.record.report.node, to.node, MovePhase::resume};
    entry.move_ended = now;
  }
}

void RankTable::enter_moves(const NodeTable::Row& row) {
  for (const MoveReport& move : row.record.report.moves) {
    if (move.rank >= entries_.size() || std::max(move.source, move.destination) >= node_count_) {
      continue;
    }
    Entry& entry = entries_[move.rank];
    // The last report of a dead node lists its moves for ever, so only the rank's host is believed
    // while out of touch.
    const bool from_host = row.record.report.incarnation == entry.host;
    if (!present(row) && !from_host) continue;

    const bool goes_on = entry.move && entry.move->destination == move.destination &&
                         (entry.moving || !entry.view.accounted);
    if (!goes_on || move.phase > entry.move->phase) entry.move = move;
    entry.moving = true;
    // Between the handover and its first step a rank may wait long, for a file server or a lock.
    const bool arrives = !entry.host && entry.view.location.node == row.record.report.node &&
                         move.destination == row.record.report.node &&
                         move.phase > MovePhase::commit;
    entry.view.accounted |= arrives;
    entry.claimed |= !from_host && move.phase >= MovePhase::commit;
  }
}

// A rank in doubt counts as missing, but its timeout starts anew. A host that returns just within
// the timeout needs time to learn the result of its vote.
void RankTable::enter_doubts(const NodeTable& table, Instant now) {
  for (Rank rank = 0; rank < entries_.size(); ++rank) {
    Entry& entry = entries_[rank];
    const bool may_doubt = entry.moving && entry.view.accounted && !entry.view.exited && entry.host;
    const NodeTable::Row* host =
        may_doubt ? table.find({entry.view.location.node, *entry.host}) : nullptr;
    const auto doubts = [&](const MoveReport& move) {
      return move.rank == rank && move.in_doubt && move.destination < node_count_;
    };
    const bool in_doubt = host != nullptr && std::ranges::any_of(host->record.report.moves, doubts);
    if (std::exchange(entry.in_doubt, in_doubt) != in_doubt) entry.missing_since = now;
    if (!in_doubt) continue;
    entry.move = *std::ranges::find_if(host->record.report.moves, doubts);
    entry.view.accounted = false;
  }
}

Overview RankTable::overview(const NodeTable& table) const {
  Overview overview;
  for (NodeId node = 0; node < node_count_; ++node) {
    const NodeTable::Row* row = table.latest_incarnation(node);
    overview.nodes.push_back(row != nullptr ? NodeView{row->record.report, present(*row)}
                                            : NodeView{.report = {.node = node}});
  }
  for (const Entry& entry : entries_) overview.ranks.push_back(entry.view);
  return overview;
}

}  // namespace ferry::protocol::tree
