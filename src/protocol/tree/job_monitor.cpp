// The rules by which the root ends a job:
//
// - The job is over when every rank has exited, or when one has exited that others await in
//   MPI_Init.
// - A rank is missing if no agent in touch reports it. Silence proves nothing, so the job waits for
//   the node timeout, unless the rank's loss is certain sooner.
// - An agent counts as dead only on proof: a newer agent of its node is in touch, the launcher has
//   seen it die, or Departures has a finding for its node.
// - The death of its last known host does not prove that a rank is lost. It may have moved to a
//   node that is out of touch too, so each such node must be ruled out.
// - A job whose ranks have all succeeded still fails if a node is lost with their last output.
#include "protocol/tree/job_monitor.h"

#include <fmt/format.h>

#include "base/hostlist.h"

namespace ferry::protocol::tree {
namespace {

constexpr std::size_t root_candidates_max = 4;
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

// Of the ranks that have failed alone.
std::optional<JobExit> job_exit_on_failures(const JobSpec& spec,
                                            const std::vector<RankTable::Entry>& entries) {
  const auto first =
      std::ranges::find_if(entries, [](const auto& e) { return e.exit_status != 0; });
  if (first == entries.end()) return std::nullopt;
  // An agent also gives this status to a rank that has exited with 0 and lost something, and says
  // what.
  const std::string end = first->exit_status == exit_stopped_by_ferry
                              ? "counts as failed, with status"
                              : "exited with status";
  JobExit job_exit{
      0, fmt::format("rank {} on node {} {} {}", first - entries.begin(),
                     spec.nodes[first->view.location.node].name, end, first->exit_status)};
  for (const RankTable::Entry& entry : entries) {
    job_exit.exit_status = spec.rules.has_highest_status
                               ? std::max<int>(job_exit.exit_status, entry.exit_status)
                               : job_exit.exit_status | entry.exit_status;
  }
  if (job_exit.exit_status != first->exit_status) job_exit.reason += ", and others with another";
  return job_exit;
}

}  // namespace

JobMonitor::JobMonitor(const JobSpec& spec, const NodeTable& table, const Timing& timing,
                       Instant now)
    : spec_(spec), table_(table), timing_(timing), rank_table_(spec, now), since_(now) {
  update(now);
}

void JobMonitor::update(Instant now) {
  now_ = now;
  rank_table_.update(table_, now);
  departures_.forget_if([this](NodeId node) { return table_.in_touch(node); });
  if (!table_.hosts_ranks()) {
    ranks_seen_since_.reset();
  } else if (!ranks_seen_since_) {
    ranks_seen_since_ = now;
  }
}

std::optional<Duration> JobMonitor::time_with_ranks() const {
  return ranks_seen_since_ ? std::optional(now_ - *ranks_seen_since_) : std::nullopt;
}

void JobMonitor::note_deaths(const std::vector<Identity>& dead) {
  for (const auto [node, incarnation] : dead) {
    if (node >= spec_.node_count()) continue;
    deaths_[node] = incarnation;
    deaths_reported_at_.try_emplace(node, now_);
  }
}

std::optional<JobExit> JobMonitor::job_exit_on_exits() const {
  const auto& entries = rank_table_.entries();
  if (rank_table_.exited() == entries.size())
    return job_exit_on_failures(spec_, entries).value_or(JobExit{});
  if (!rank_table_.has_rank_waiting_for_exited()) return std::nullopt;

  const auto exited_early = std::ranges::min_element(
      entries, {}, [](const auto& e) { return std::pair(!e.view.exited, e.programs); });
  if (auto job_exit = job_exit_on_failures(spec_, entries)) return job_exit;
  return JobExit{1, fmt::format("rank {} on {} exited without calling MPI_Init, in which other "
                                "ranks wait for it",
                                exited_early - entries.begin(),
                                spec_.nodes[exited_early->view.location.node].name)};
}

Duration JobMonitor::longest_missing(bool launched) const {
  Duration longest{};
  for (const auto& [absence, count] : rank_table_.absences()) {
    const Duration allowance = launched || absence.host ? 0s : timing_.launch - timing_.loss;
    longest = std::max(longest, now_ - absence.since - allowance);
  }
  return longest;
}

bool JobMonitor::misses_ranks_of(NodeId node) const {
  return std::ranges::any_of(rank_table_.absences(), [node](const auto& counted) {
    return counted.first.node == node && counted.first.host && !counted.first.destination;
  });
}

bool JobMonitor::loss_is_certain(bool launched) const {
  Instant first_missed = never;
  bool all_died_in_sight = true;
  for (const auto& [absence, count] : rank_table_.absences()) {
    if (absence.in_doubt) continue;
    if (absence.taker && may_be_newer({absence.node, *absence.taker})) return false;
    // The rank was never reported there, so the agent that had it has gone with all its reports.
    const bool is_not_there =
        launched && !absence.host && !absence.destination && table_.in_touch(absence.node);
    if (!(is_not_there || is_host_dead(absence.node, absence.host)) || absence.claimed)
      return false;
    first_missed = std::min(first_missed, absence.since);
    all_died_in_sight &= is_not_there || died_in_sight(absence.node, absence.since);
  }
  if (first_missed == never) return false;
  // A node that was lost long before the first rank went missing cannot have received that rank,
  // unless it has come back to a host that was only cut off.
  return !any_node(spec_, [&](NodeId node) {
    return !table_.in_touch(node) && !is_dead(node) &&
           (!all_died_in_sight ||
            lost_at(table_.latest_incarnation(node)) + timing_.brief_loss > first_missed);
  });
}

// A new agent takes ranks before the root has heard of it. The reports and the death of another
// agent of its node say nothing about it, but an answer from the node's address does.
bool JobMonitor::may_be_newer(Identity agent) const {
  return table_.find(agent) == nullptr && !table_.replaced().contains(agent) &&
         table_.latest_incarnation(agent.node) != nullptr &&
         departures_.proof_for(agent.node) == Finding::unknown;
}

// An old report does not count, since the rank may have moved long before its node died.
bool JobMonitor::has_lost_rank_to_death() const {
  return std::ranges::any_of(rank_table_.absences(), [this](const auto& counted) {
    const auto& [node, host, since, in_doubt, claimed, destination, taker] = counted.first;
    if (!host || in_doubt || claimed) return false;
    if (now_ - since < timing_.brief_loss || !is_host_dead(node, host)) return false;
    if (destination && !is_dead(*destination) && !table_.in_touch(*destination)) return false;
    const NodeTable::Row* row = table_.find({node, *host});
    const auto known_at = row != nullptr ? table_.last_known(*row) : std::nullopt;
    if (!known_at || *known_at + timing_.brief_loss <= since) return false;
    if (!died_in_sight(node, since)) return rest_is_gone();
    return !table_.may_be_outdated(*row) || !any_node(spec_, [&](NodeId other) {
      return may_have_taken_ranks(other, counted.first.since);
    });
  });
}

// A node that was silent before it was found dead may have been drained in that time, onto any node
// that is silent too.
bool JobMonitor::died_in_sight(NodeId node, Instant missed_at) const {
  const Duration margin = timing_.silence + 2 * timing_.heartbeat;
  const auto is_close = [&](Instant sign) { return std::chrono::abs(sign - missed_at) < margin; };
  if (table_.in_touch(node)) return is_close(table_.latest_incarnation(node)->lost_at);
  const auto report = deaths_reported_at_.find(node);
  if (report != deaths_reported_at_.end() && is_close(report->second)) return true;
  const std::optional<Instant> sign = departures_.first_sign_for(node);
  return sign && is_close(*sign);
}

bool JobMonitor::may_have_taken_ranks(NodeId node, Instant missed_at) const {
  if (table_.in_touch(node) || is_dead(node)) return false;
  const NodeTable::Row* row = table_.latest_incarnation(node);
  if (row == nullptr) return true;
  return row->record.report.cordon != Cordon::drained &&
         table_.last_known(*row).value_or(row->lost_at) + timing_.brief_loss > missed_at;
}

bool JobMonitor::has_lost_rank_in_vote(std::optional<Instant> launcher_lost_at) const {
  return std::ranges::any_of(rank_table_.absences(), [&](const auto& counted) {
    const auto& absence = counted.first;
    if (!absence.in_doubt || absence.claimed || now_ - absence.since < timing_.doubt) return false;
    const Instant vote_began = absence.since - timing_.brief_loss;  // at the earliest
    const NodeTable::Row* taker = table_.latest_incarnation(*absence.destination);
    const bool is_replaced = taker != nullptr && taker->record.in_touch &&
                             !taker->record.predecessors.empty() && taker->lost_at > vote_began;
    if (!(is_replaced || is_dead(*absence.destination)) || launcher_lost_at > vote_began)
      return false;
    return !any_node(spec_, [&](NodeId node) {
      if (!table_.in_touch(node)) return may_have_taken_ranks(node, absence.since);
      return now_ - table_.latest_incarnation(node)->lost_at < timing_.doubt;
    });
  });
}

bool JobMonitor::saw_a_host_die() const {
  return std::ranges::any_of(rank_table_.absences(), [this](const auto& counted) {
    return died_in_sight(counted.first.node, counted.first.since);
  });
}

bool JobMonitor::knows_a_dead_host() const {
  return std::ranges::any_of(rank_table_.absences(), [this](const auto& counted) {
    return is_host_dead(counted.first.node, counted.first.host);
  });
}

bool JobMonitor::may_have_missed_the_end() const {
  return !time_with_ranks() &&
         std::ranges::all_of(rank_table_.absences(), [this](const auto& counted) {
           const std::optional<Instant> sign = departures_.first_sign_for(counted.first.node);
           return sign >= counted.first.since + timing_.silence &&
                  departures_.proof_for(counted.first.node) != Finding::down;
         });
}

bool JobMonitor::has_done_its_part() const {
  return std::ranges::all_of(table_.rows(), [](const auto& entry) {
    const Record& record = entry.second.record;
    return !record.in_touch ||
           (!record.owes_output && record.report.moves.empty() && record.report.stores.empty());
  });
}

JobExit JobMonitor::job_exit_in_ignorance() const {
  std::set<std::string> names;
  for (const auto& [absence, count] : rank_table_.absences())
    names.insert(spec_.nodes[absence.node].name);
  return {exit_stopped_by_ferry,
          fmt::format("the nodes that are left do not know how the job has ended: {} fell silent "
                      "with ranks, and had no agent afterwards",
                      compress_hostlist(std::vector(names.begin(), names.end())))};
}

bool JobMonitor::rest_is_gone() const {
  return !rank_table_.complete() &&
         !any_node(spec_, [this](NodeId node) { return !table_.in_touch(node) && !is_dead(node); });
}

JobExit JobMonitor::job_exit_on_loss() const {
  // By host, and by destination if in doubt.
  std::map<std::pair<NodeId, std::optional<NodeId>>, std::vector<Rank>> missing;
  for (Rank rank = 0; rank < spec_.rank_count(); ++rank) {
    const RankTable::Entry& entry = rank_table_.entries()[rank];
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

std::string JobMonitor::describe_loss(NodeId node, const std::vector<Rank>& ranks) const {
  std::map<std::pair<NodeId, MovePhase>, std::vector<Rank>> moves;  // by destination and phase
  for (const Rank rank : ranks) {
    const RankTable::Entry& entry = rank_table_.entries()[rank];
    const bool recent = entry.moving || entry.move_ended + timing_.silence >= entry.missing_since;
    if (entry.move && recent) moves[{entry.move->destination, entry.move->phase}].push_back(rank);
  }
  std::string text =
      fmt::format("node {} was lost ({}) with {}", spec_.nodes[node].name,
                  describe_fate(rank_table_.entries()[ranks.front()]), name_ranks(ranks));
  if (moves.empty()) text += ", in no phase of a move";
  for (const auto& [move, movers] : moves) {
    text += fmt::format(", in phase {} of moving {} to {}", name_of(move.second),
                        name_ranks(movers), spec_.nodes[move.first].name);
  }
  return text;
}

std::string JobMonitor::describe_fate(const RankTable::Entry& entry) const {
  if (departures_.proof_for(entry.view.location.node) == Finding::down)
    return "Slurm has set it down";
  if (is_host_dead(entry.view.location.node, entry.host)) return "its agent died";
  if (table_.in_touch(entry.view.location.node)) return "its agent died";
  const bool has_waited = longest_missing(true) >= timing_.loss;
  return has_waited ? fmt::format("silent for over {:g} s", to_seconds(timing_.timeout)) : "silent";
}

std::string JobMonitor::describe_doubt(NodeId source, NodeId destination,
                                       const std::vector<Rank>& ranks) const {
  return fmt::format(
      "node {} was lost in the commit phase of moving {} from {}; what may have run there cannot "
      "be resumed",
      spec_.nodes[destination].name, name_ranks(ranks), spec_.nodes[source].name);
}

bool JobMonitor::expects_anyone() const {
  return any_node(spec_, [this](NodeId node) { return is_expected(node); });
}

bool JobMonitor::is_expected(NodeId node) const {
  const NodeTable::Row* row = table_.latest_incarnation(node);
  if (row != nullptr && (row->record.in_touch || row->record.report.cordon == Cordon::drained)) {
    return false;
  }
  return !is_dead(node) && silence_of(node) < timing_.silence + 2 * timing_.heartbeat;
}

bool JobMonitor::awaits_anyone(const Ending& ending) const {
  const auto has_yet_to_finish = [this](NodeId node) {
    const NodeTable::Row* row = table_.latest_incarnation(node);
    if (row == nullptr) return is_expected(node);
    return !row->record.finished && (row->record.in_touch || is_expected(node));
  };
  return any_node(spec_, has_yet_to_finish) || awaits_output_of_silent_node(ending);
}

// A job that has failed keeps its status whatever is lost, so it waits only briefly.
bool JobMonitor::awaits_output_of_silent_node(const Ending& ending) const {
  const bool has_failed = ending.job_exit.exit_status != 0;
  if (has_failed && ending.is_ordered) return false;
  return std::ranges::any_of(find_missing_output(ending), [&](const auto& missing) {
    const auto& [node, ranks] = missing;
    const RankTable::Entry& entry = rank_table_.entries()[ranks.front()];
    return !is_host_dead(node, entry.host ? entry.host : entry.taker) &&
           silence_of(node) < (has_failed ? timing_.brief_loss : timing_.loss);
  });
}

const NodeTable::Row* JobMonitor::host_of(const RankTable::Entry& entry) const {
  return table_.find({entry.view.location.node, entry.host.value_or(0)});
}

// A rank that ran when its node last reported may have written since.
bool JobMonitor::is_output_missing(Rank rank, const Ending& ending) const {
  if (ending.is_settled(rank)) return false;
  const RankTable::Entry& entry = rank_table_.entries()[rank];
  const NodeTable::Row* row = host_of(entry);
  if (row == nullptr) return !entry.view.accounted;
  const Record& record = row->record;
  return !record.in_touch && !record.finished && (record.owes_output || !entry.view.exited);
}

std::map<NodeId, std::vector<Rank>> JobMonitor::find_missing_output(const Ending& ending) const {
  std::map<NodeId, std::vector<Rank>> missing;
  for (Rank rank = 0; rank < spec_.rank_count(); ++rank) {
    const RankTable::Entry& entry = rank_table_.entries()[rank];
    if (is_output_missing(rank, ending)) missing[entry.view.location.node].push_back(rank);
  }
  return missing;
}

std::string JobMonitor::describe_missing_output(const Ending& ending) const {
  const auto is_silent = [](const auto& entry) {
    return !entry.second.record.in_touch && !entry.second.record.report.ranks.empty();
  };
  if (rank_table_.complete() && std::ranges::none_of(table_.rows(), is_silent)) return "";
  std::vector<std::string> nodes;
  std::vector<Rank> all;
  for (const auto& [node, ranks] : find_missing_output(ending)) {
    nodes.push_back(spec_.nodes[node].name);
    all.insert(all.end(), ranks.begin(), ranks.end());
  }
  std::ranges::sort(all);
  return all.empty() ? "" : fmt::format("{} on {}", name_ranks(all), compress_hostlist(nodes));
}

std::optional<JobExit> JobMonitor::job_exit_on_lost_output(const Ending& ending) const {
  const auto missing = find_missing_output(ending);
  if (missing.empty()) return std::nullopt;
  const auto& [node, ranks] = *missing.begin();
  return JobExit{
      exit_stopped_by_ferry,
      fmt::format("every rank succeeded, but node {} was lost with the last output of {}",
                  spec_.nodes[node].name, name_ranks(ranks))};
}

void JobMonitor::note_settled_ranks(Ending& ending) const {
  for (Rank rank = 0; rank < spec_.rank_count(); ++rank) {
    const NodeTable::Row* row =
        ending.is_settled(rank) ? nullptr : host_of(rank_table_.entries()[rank]);
    if (row != nullptr && row->record.finished) ending.settle(rank);
  }
}

bool JobMonitor::has_output() const {
  return std::ranges::any_of(table_.rows(), [](const auto& entry) {
    return entry.second.record.in_touch && !entry.second.record.finished;
  });
}

std::ptrdiff_t JobMonitor::lead_in_hosts(const Ending& ending) const {
  const auto is_host_in_touch = [](const auto& entry) {
    return entry.second.record.in_touch && !entry.second.record.report.ranks.empty();
  };
  return std::ranges::count_if(table_.rows(), is_host_in_touch) -
         std::ssize(find_missing_output(ending));
}

bool JobMonitor::lost_host_between(Instant earliest, Instant latest) const {
  return std::ranges::any_of(rank_table_.entries(), [&](const RankTable::Entry& entry) {
    const NodeTable::Row* row = host_of(entry);
    if (row != nullptr && row->record.in_touch) return false;
    return lost_at(row) >= earliest && lost_at(row) <= latest;
  });
}

Duration JobMonitor::silence_of(NodeId node) const {
  const NodeTable::Row* row = table_.latest_incarnation(node);
  return row != nullptr && row->record.in_touch ? 0s : now_ - lost_at(row);
}

Instant JobMonitor::lost_at(const NodeTable::Row* row) const {
  return row != nullptr ? std::max(row->lost_at, since_) : since_;
}

std::vector<NodeId> JobMonitor::root_candidates() const {
  std::vector<NodeId> root_candidates;
  for (const auto& [identity, row] : table_.rows()) {
    if (root_candidates.size() == root_candidates_max) break;
    if (row.record.in_touch && row.record.report.cordon != Cordon::drained) {
      root_candidates.push_back(identity.node);
    }
  }
  return root_candidates;
}

bool JobMonitor::is_dead(Identity identity) const {
  const NodeTable::Row* row = table_.find(identity);
  if (row != nullptr && row->record.in_touch) return false;
  if (table_.in_touch(identity.node)) return true;  // a newer incarnation is in touch
  if (departures_.proof_for(identity.node) != Finding::unknown) return true;
  // The launcher sees only the agents die that it has started itself.
  if (spec_.nodes[identity.node].generation() > 0) return false;
  const auto death = deaths_.find(identity.node);
  return death != deaths_.end() && (row == nullptr || death->second == identity.incarnation);
}

bool JobMonitor::is_host_dead(NodeId node, std::optional<Incarnation> host) const {
  return host ? is_dead(Identity{node, *host}) : is_dead(node);
}

bool JobMonitor::is_dead(NodeId node) const {
  if (spec_.nodes[node].is_vacant()) return true;
  const NodeTable::Row* row = table_.latest_incarnation(node);
  return is_dead(row != nullptr ? row->record.identity() : Identity{node, 0});
}

}  // namespace ferry::protocol::tree
