#include "protocol/tree/rank_table.h"

#include <algorithm>
#include <utility>

namespace ferry::protocol::tree {
namespace {

std::vector<Rank> ranks_named_in(const Record& record) {
  std::vector<Rank> ranks;
  ranks.reserve(record.report.ranks.size());
  for (const RankReport& each : record.report.ranks) ranks.push_back(each.rank);
  for (const Handover& each : record.handovers) ranks.push_back(each.rank);
  for (const MoveReport& each : record.report.moves) ranks.push_back(each.rank);
  return ranks;
}

template <class Key>
void add_to(RankTable::Counts<Key>& counts, const Key& key, int change) {
  std::uint32_t& count = counts[key];
  count += change;
  if (count == 0) counts.erase(key);
}

}  // namespace

RankTable::RankTable(const JobSpec& spec, Instant now, bool trust_indirect_reports)
    : node_count_(spec.node_count()),
      trust_indirect_reports_(trust_indirect_reports),
      naming_(spec.rank_count()) {
  std::vector<std::uint32_t> counts(node_count_);
  entries_.reserve(spec.rank_count());
  for (const NodeId node : spec.first_nodes) {
    entries_.push_back({.view = {.location = {node, 0}}, .missing_since = now});
    ++counts.at(node);
  }
  for (NodeId node = 0; node < node_count_; ++node) {
    if (counts[node] > 0) absences_[{.node = node, .since = now}] = counts[node];
  }
}

// Several rows may speak of one rank. So all that do are entered again, for the stale ranks only.
void RankTable::update(const NodeTable& table, Instant now) {
  if (sequence_ == table.sequence()) return;
  const std::vector<Rank> stale = take_changes(table);
  for (const Rank rank : stale) reset(entries_[rank], now);
  const Rows rows = find_rows_naming(stale, table);
  for (const NodeTable::Row* row : rows) enter_ranks(*row);
  for (const NodeTable::Row* row : rows) enter_handovers(*row, now);
  for (const NodeTable::Row* row : rows) enter_moves(*row);
  for (const Rank rank : stale) {
    enter_doubt(rank, table, now);
    entries_[rank].is_stale = false;
    add_to_totals(entries_[rank], 1);
  }
}

// Marks and returns the ranks that the changed rows name, or named before.
std::vector<Rank> RankTable::take_changes(const NodeTable& table) {
  std::vector<Rank> stale;
  const auto mark = [&](Rank rank) {
    if (!std::exchange(entries_[rank].is_stale, true)) stale.push_back(rank);
  };
  const std::uint64_t known = std::exchange(sequence_, table.sequence());
  draining_nodes_.clear();
  for (const auto& [identity, row] : table.rows()) {
    if (present(row) && row.record.report.drain_under_way)
      draining_nodes_[identity.node] = row.record.report.stalls_ready;
    if (row.stamp <= known) continue;
    std::ranges::for_each(named_by_[identity], mark);
    index(identity, ranks_named_in(row.record));
    std::ranges::for_each(named_by_[identity], mark);
  }
  return stale;
}

void RankTable::index(Identity identity, std::vector<Rank> ranks) {
  std::erase_if(ranks, [this](Rank rank) { return rank >= entries_.size(); });
  for (const Rank rank : named_by_[identity]) std::erase(naming_[rank], identity);
  for (const Rank rank : ranks) naming_[rank].push_back(identity);
  named_by_[identity] = std::move(ranks);
}

// In the table's order. Those that the table has pruned are forgotten here too.
RankTable::Rows RankTable::find_rows_naming(const std::vector<Rank>& ranks,
                                            const NodeTable& table) {
  std::set<Identity> identities;
  for (const Rank rank : ranks) identities.insert(naming_[rank].begin(), naming_[rank].end());
  Rows rows;
  for (const Identity identity : identities) {
    if (const NodeTable::Row* row = table.find(identity)) {
      rows.push_back(row);
    } else {
      index(identity, {});
      named_by_.erase(identity);
    }
  }
  return rows;
}

void RankTable::reset(Entry& entry, Instant now) {
  add_to_totals(entry, -1);
  if (entry.view.accounted) entry.missing_since = now;
  if (entry.moving) entry.move_ended = now;
  entry.view.accounted = entry.view.exited;
  entry.moving = entry.claimed = false;
}

void RankTable::add_to_totals(const Entry& entry, int change) {
  if (entry.moving) moving_ += change;
  if (entry.moving && entry.move->phase >= MovePhase::flush) frozen_ += change;
  if (entry.view.exited) {
    exited_ += change;
    add_to(programs_of_exited_, entry.programs, change);
  }
  if (entry.view.stage == RankStage::initialized)
    add_to(programs_of_initialized_, entry.programs, change);
  if (entry.view.accounted) {
    accounted_ += change;
  } else {
    add_to(
        absences_,
        {entry.view.location.node, entry.host, entry.missing_since, entry.in_doubt, entry.claimed,
         entry.moving ? std::optional(entry.move->destination) : std::nullopt, entry.taker},
        change);
  }
}

bool RankTable::has_rank_waiting_for_exited() const {
  return !programs_of_exited_.empty() && !programs_of_initialized_.empty() &&
         programs_of_initialized_.rbegin()->first > programs_of_exited_.begin()->first;
}

bool RankTable::present(const NodeTable::Row& row) const {
  return row.record.in_touch || (trust_indirect_reports_ && row.in_touch_with_root);
}

void RankTable::enter_ranks(const NodeTable::Row& row) {
  const NodeReport& report = row.record.report;
  for (const RankReport& rank : report.ranks) {
    if (!is_stale(rank.rank)) continue;
    Entry& entry = entries_[rank.rank];
    if (rank.epoch < entry.view.location.epoch) continue;
    if (rank.epoch > entry.view.location.epoch || !entry.host) entry.move.reset();
    const bool exited = rank.exited || entry.view.exited;
    entry.view = {{report.node, rank.epoch}, rank.pid, rank.stage, exited, exited || present(row)};
    entry.host = report.incarnation;
    entry.taker.reset();
    entry.exit_status |= rank.exit_status;
    entry.programs = rank.stage == RankStage::started ? 0 : rank.program.number + 1;
  }
}

void RankTable::enter_handovers(const NodeTable::Row& row, Instant now) {
  for (const auto& [rank, to, taker] : row.record.handovers) {
    if (!is_stale(rank) || to.node >= node_count_) continue;
    Entry& entry = entries_[rank];
    if (to.epoch <= entry.view.location.epoch) continue;
    entry.view.location = to;
    entry.view.accounted = entry.view.exited;
    entry.host.reset();
    entry.taker = taker;
    entry.move = {rank, row.record.report.node, to.node, MovePhase::resume};
    entry.move_ended = now;
  }
}

void RankTable::enter_moves(const NodeTable::Row& row) {
  for (const MoveReport& move : row.record.report.moves) {
    if (!is_stale(move.rank) || std::max(move.source, move.destination) >= node_count_) {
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
void RankTable::enter_doubt(Rank rank, const NodeTable& table, Instant now) {
  Entry& entry = entries_[rank];
  const bool may_doubt = entry.moving && entry.view.accounted && !entry.view.exited && entry.host;
  const NodeTable::Row* host =
      may_doubt ? table.find({entry.view.location.node, *entry.host}) : nullptr;
  const auto doubts = [&](const MoveReport& move) {
    return move.rank == rank && move.in_doubt && move.destination < node_count_;
  };
  const bool in_doubt = host != nullptr && std::ranges::any_of(host->record.report.moves, doubts);
  if (std::exchange(entry.in_doubt, in_doubt) != in_doubt) entry.missing_since = now;
  if (!in_doubt) return;
  entry.move = *std::ranges::find_if(host->record.report.moves, doubts);
  entry.view.accounted = false;
}

Overview RankTable::overview(const NodeTable& table) const {
  Overview overview;
  for (NodeId node = 0; node < node_count_; ++node) {
    const NodeTable::Row* row = table.latest_incarnation(node);
    overview.nodes.push_back(row != nullptr ? NodeStatus{row->record.report, present(*row)}
                                            : NodeStatus{.report = {.node = node}});
  }
  for (const Entry& entry : entries_) overview.ranks.push_back(entry.view);
  return overview;
}

}  // namespace ferry::protocol::tree
