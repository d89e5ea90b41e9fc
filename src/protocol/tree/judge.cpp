#include "protocol/tree/judge.h"

#include <fmt/format.h>

#include "base/hostlist.h"

namespace ferry::protocol::tree {
namespace {

constexpr std::size_t elders_max = 4;
constexpr std::size_t nodes_named_max = 8;

std::string name_ranks(const std::vector<Rank>& ranks) {
  return fmt::format("{} {}", ranks.size() == 1 ? "rank" : "ranks", compress_ranges(ranks));
}

template <class Predicate>
bool any_node(const JobSpec& spec, Predicate predicate) {
  for (NodeId node = 0; node < spec.node_count(); ++node) {
    if (predicate(node)) return true;
  }
  return false;
}

}  // namespace

Judge::Judge(const JobSpec& spec, const Table& table, Instant now)
    : spec_(spec), table_(table), timing_(spec.node_timeout), ledger_(spec, now), since_(now) {
  update(now);
}

void Judge::update(Instant now) {
  now_ = now;
  ledger_.update(table_, now);
  if (!table_.hosts_ranks()) {
    ranks_seen_since_.reset();
  } else if (!ranks_seen_since_) {
    ranks_seen_since_ = now;
  }
}

std::optional<Duration> Judge::time_with_ranks() const {
  return ranks_seen_since_ ? std::optional(now_ - *ranks_seen_since_) : std::nullopt;
}

void Judge::note_deaths(const std::vector<Identity>& dead) {
  for (const auto [node, incarnation] : dead) {
    if (node < spec_.node_count()) deaths_[node] = incarnation;
  }
}

std::optional<Verdict> Judge::verdict_on_exits() const {
  const auto& entries = ledger_.entries();
  if (ledger_.exited() == entries.size()) return Verdict{};
  if (ledger_.exited() == 0) return std::nullopt;

  const auto deserter = std::ranges::find_if(
      entries, [](const auto& e) { return e.view.exited && e.view.stage == RankStage::started; });
  const auto waits = [](const auto& e) { return e.view.stage == RankStage::initialized; };
  if (deserter == entries.end() || std::ranges::none_of(entries, waits)) return std::nullopt;
  return Verdict{
      1, fmt::format("rank {} on {} exited without calling MPI_Init, in which other "
                     "ranks wait for it",
                     deserter - entries.begin(), spec_.nodes[deserter->view.location.node].name)};
}

Duration Judge::longest_missing(bool launched) const {
  Duration longest{};
  if (ledger_.complete()) return longest;
  for (const Ledger::Entry& entry : ledger_.entries()) {
    if (entry.view.accounted) continue;
    const Duration allowance = launched || entry.host ? 0s : timing_.launch - timing_.loss;
    longest = std::max(longest, now_ - entry.missing_since - allowance);
  }
  return longest;
}

bool Judge::loss_is_certain() const {
  if (ledger_.complete()) return false;
  Instant first_missed = never;
  for (const Ledger::Entry& entry : ledger_.entries()) {
    if (entry.view.accounted || entry.in_doubt) continue;
    const NodeId node = entry.view.location.node;
    const bool dead = entry.host ? is_dead(Identity{node, *entry.host}) : is_dead(node);
    if (!dead || entry.claimed) return false;
    first_missed = std::min(first_missed, entry.missing_since);
  }
  if (first_missed == never) return false;
  // Nodes that were long gone while the ranks were still in sight cannot have been given any.
  return !any_node(spec_, [&](NodeId node) {
    return !table_.in_touch(node) && !is_dead(node) &&
           lost_at(table_.latest_life(node)) + timing_.loss > first_missed;
  });
}

Verdict Judge::verdict_on_loss() const {
  std::map<std::pair<NodeId, std::optional<NodeId>>, std::vector<Rank>> missing;  // and lost to
  for (Rank rank = 0; rank < spec_.rank_count(); ++rank) {
    const Ledger::Entry& entry = ledger_.entries()[rank];
    const auto taker = entry.in_doubt ? std::optional(entry.move->destination) : std::nullopt;
    if (!entry.view.accounted) missing[{entry.view.location.node, taker}].push_back(rank);
  }
  std::vector<std::string> parts;
  for (const auto& [nodes, ranks] : missing) {
    const auto [host, taker] = nodes;
    if (parts.size() == nodes_named_max) break;
    parts.push_back(taker ? describe_doubt(host, *taker, ranks) : describe_loss(host, ranks));
  }
  if (missing.size() > parts.size()) {
    parts.push_back(fmt::format("and so were {} more nodes", missing.size() - parts.size()));
  }
  return {exit_stopped_by_ferry, fmt::format("{}", fmt::join(parts, "; "))};
}

std::string Judge::describe_loss(NodeId node, const std::vector<Rank>& ranks) const {
  std::map<std::pair<NodeId, MovePhase>, std::vector<Rank>> moves;  // by the other end
  for (const Rank rank : ranks) {
    const Ledger::Entry& entry = ledger_.entries()[rank];
    const bool recent = entry.moving || entry.move_ended + timing_.silence >= entry.missing_since;
    if (entry.move && recent) moves[{entry.move->destination, entry.move->phase}].push_back(rank);
  }
  const auto host = ledger_.entries()[ranks.front()].host;
  const bool dead = host ? is_dead(Identity{node, *host}) : is_dead(node);
  std::string text = fmt::format(
      "node {} was lost ({}) with {}", spec_.nodes[node].name,
      dead ? "its agent died" : fmt::format("silent for over {:g} s", to_seconds(timing_.timeout)),
      name_ranks(ranks));
  if (moves.empty()) text += ", in no phase of a move";
  for (const auto& [move, movers] : moves) {
    text += fmt::format(", in phase {} of moving {} to {}", name_of(move.second),
                        name_ranks(movers), spec_.nodes[move.first].name);
  }
  return text;
}

std::string Judge::describe_doubt(NodeId source, NodeId destination,
                                  const std::vector<Rank>& ranks) const {
  return fmt::format(
      "node {} was lost in the commit phase of moving {} from {}; what may have run there cannot "
      "be resumed",
      spec_.nodes[destination].name, name_ranks(ranks), spec_.nodes[source].name);
}

bool Judge::expects_anyone() const {
  return any_node(spec_, [this](NodeId node) { return is_expected(node); });
}

bool Judge::is_expected(NodeId node) const {
  const Table::Row* row = table_.latest_life(node);
  if (row != nullptr && (row->record.in_touch || row->record.report.cordon == Cordon::drained)) {
    return false;
  }
  return !is_dead(node) && silence_of(node) < timing_.silence + 2 * timing_.heartbeat;
}

bool Judge::awaits_anyone() const {
  return any_node(spec_, [this](NodeId node) {
    const Table::Row* row = table_.latest_life(node);
    if (row == nullptr) return is_expected(node);
    if (row->record.finished) return false;
    if (row->record.in_touch || is_expected(node)) return true;
    return row->record.owes_output && !is_dead(node) && silence_of(node) < timing_.loss;
  });
}

std::optional<Verdict> Judge::verdict_on_lost_output() const {
  for (const auto& [identity, row] : table_.rows()) {
    if (!row.record.owes_output || row.record.finished) continue;
    std::vector<Rank> ranks;
    for (const RankReport& rank : row.record.report.ranks) {
      const bool known = rank.rank < spec_.rank_count();
      if (known && ledger_.entries()[rank.rank].host == identity.incarnation) {
        ranks.push_back(rank.rank);
      }
    }
    if (ranks.empty()) continue;
    return Verdict{exit_stopped_by_ferry,
                   fmt::format("every rank succeeded, but node {} was lost with the last output "
                               "of {}",
                               spec_.nodes[identity.node].name, name_ranks(ranks))};
  }
  return std::nullopt;
}

bool Judge::lost_host_between(Instant earliest, Instant latest) const {
  return std::ranges::any_of(ledger_.entries(), [&](const Ledger::Entry& entry) {
    const Table::Row* row = table_.find({entry.view.location.node, entry.host.value_or(0)});
    if (row != nullptr && row->record.in_touch) return false;
    return lost_at(row) >= earliest && lost_at(row) <= latest;
  });
}

Duration Judge::silence_of(NodeId node) const {
  const Table::Row* row = table_.latest_life(node);
  return row != nullptr && row->record.in_touch ? 0s : now_ - lost_at(row);
}

Instant Judge::lost_at(const Table::Row* row) const {
  return row != nullptr ? std::max(row->lost_at, since_) : since_;
}

std::vector<NodeId> Judge::elders() const {
  std::vector<NodeId> elders;
  for (const auto& [identity, row] : table_.rows()) {
    if (elders.size() == elders_max) break;
    if (row.record.in_touch && row.record.report.cordon != Cordon::drained) {
      elders.push_back(identity.node);
    }
  }
  return elders;
}

bool Judge::is_dead(Identity identity) const {
  const Table::Row* row = table_.find(identity);
  if (row != nullptr && row->record.in_touch) return false;
  if (table_.in_touch(identity.node)) return true;  // in another life
  const auto death = deaths_.find(identity.node);
  return death != deaths_.end() && (row == nullptr || death->second == identity.incarnation);
}

bool Judge::is_dead(NodeId node) const {
  const Table::Row* row = table_.latest_life(node);
  return is_dead(row != nullptr ? row->record.identity() : Identity{node, 0});
}

}  // namespace ferry::protocol::tree
