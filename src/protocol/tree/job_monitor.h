// What the root concludes from its table: whether the job is over, and why. Each term as root has a
// new JobMonitor, whose timeouts start at zero. So no node is declared lost for time in which no
// root was listening.
#pragma once

#include "protocol/tree/departures.h"
#include "protocol/tree/rank_table.h"

namespace ferry::protocol::tree {

class JobMonitor {
 public:
  JobMonitor(const JobSpec& spec, const NodeTable& table, const Timing& timing, Instant now);

  void update(Instant now);
  void note_deaths(const std::vector<Identity>& dead);
  Departures& departures() { return departures_; }
  const RankTable& rank_table() const { return rank_table_; }
  Duration term() const { return now_ - since_; }

  // For how long some node with a running rank has been in touch, or nothing if no such node is.
  std::optional<Duration> time_with_ranks() const;

  // Success, or the error of a rank that exited without MPI_Init while others wait for it.
  std::optional<JobExit> job_exit_on_exits() const;

  // The longest time for which any rank has been missing. Before the job is `launched`, a rank
  // whose node has never reported gets extra time.
  Duration longest_missing(bool launched) const;

  // Whether the node of every missing rank is known to be dead or to lack it, and no other node
  // could have the rank without the root knowing. The answer is only as recent as the table.
  bool loss_is_certain(bool launched) const;
  bool misses_ranks_of(NodeId node) const;
  // Whether some rank has been missing for a brief timeout, and was last seen on a node that is
  // known to be dead, and that cannot have given it to a silent node.
  bool has_lost_rank_to_death() const;
  // Whether the destination of a rank in doubt is dead, and no witness of the vote can be silent.
  bool has_lost_rank_in_vote(std::optional<Instant> launcher_lost_at) const;
  bool saw_a_host_die() const;
  bool knows_a_dead_host() const;
  JobExit job_exit_on_loss() const;

  // Whether no rank runs in this part, and each missing one was silent for a while before its agent
  // was gone. The agents may then have left because the job has succeeded.
  bool may_have_missed_the_end() const;
  JobExit job_exit_in_ignorance() const;
  bool has_done_its_part() const;  // no node in touch has a move, a store, or output that it owes

  // Whether ranks are missing, and every node that is out of touch is known to be dead.
  bool rest_is_gone() const;
  bool rest_is_surely_gone() const { return rest_is_gone() && !departures_.rests_on_refusals(); }

  // Whether some node is out of touch for so short a time that it may only be changing its parent.
  bool expects_anyone() const;

  // After the job's end: whether any node has yet to finish, or is still worth waiting for.
  bool awaits_anyone(const Ending& ending) const;
  bool awaits_output_of_silent_node(const Ending& ending) const;
  std::string describe_missing_output(const Ending& ending) const;
  std::optional<JobExit> job_exit_on_lost_output(const Ending& ending) const;
  void note_settled_ranks(Ending& ending) const;

  bool has_output() const;  // some node in touch may
  // How many more hosts of ranks are in touch than are missed.
  std::ptrdiff_t lead_in_hosts(const Ending& ending) const;
  // Whether a host of ranks went out of touch between these times.
  bool lost_host_between(Instant earliest, Instant latest) const;

  Duration silence_of(NodeId node) const;
  std::vector<NodeId> root_candidates() const;

 private:
  bool is_dead(Identity identity) const;
  bool is_dead(NodeId node) const;
  bool is_host_dead(NodeId node, std::optional<Incarnation> host) const;
  bool may_be_newer(Identity agent) const;  // than those of its node that are in the table
  bool died_in_sight(NodeId node, Instant missed_at) const;
  bool may_have_taken_ranks(NodeId node, Instant missed_at) const;
  bool is_expected(NodeId node) const;
  const NodeTable::Row* host_of(const RankTable::Entry& entry) const;
  bool is_output_missing(Rank rank, const Ending& ending) const;
  std::map<NodeId, std::vector<Rank>> find_missing_output(const Ending& ending) const;
  std::string describe_fate(const RankTable::Entry& entry) const;
  Instant lost_at(const NodeTable::Row* row) const;
  std::string describe_loss(NodeId node, const std::vector<Rank>& ranks) const;
  std::string describe_doubt(NodeId source, NodeId destination,
                             const std::vector<Rank>& ranks) const;

  const JobSpec& spec_;
  const NodeTable& table_;
  const Timing& timing_;
  Departures departures_{timing_};
  RankTable rank_table_;  // matches table_ as of the last update()
  Instant since_;         // the start of the term; no silence counts from earlier
  Instant now_;           // of the last update()
  std::optional<Instant> ranks_seen_since_;       // set exactly while table_.hosts_ranks()
  std::map<NodeId, Instant> deaths_reported_at_;  // has the keys of deaths_
  std::map<NodeId, Incarnation> deaths_;  // the agents whose death the launcher has reported
};

}  // namespace ferry::protocol::tree
