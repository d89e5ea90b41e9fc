// Keeps a script's later jobs off the nodes that an earlier one has drained. A node is left out
// only if another has all its local files; docs/reference/later-jobs.md has the rules.
#pragma once

#include "cli/launch/nodes.h"
#include "protocol/history/event.h"

namespace ferry::cli {

// The commands of one script share an allocation, a session or a parent.
std::string own_script();
bool is_own_script(std::string_view script);

// The allocation whose record the job uses; empty outside Slurm.
std::string drain_record_of(const protocol::AgentOptions& agents);

// By that record: `node`, and the heirs that have had its place before `heir`.
std::vector<std::string> machines_before(const std::string& name, std::string node,
                                         const std::string& heir);

// Follows a job's events, for the record that its end leaves.
class DrainedNodes {
 public:
  void add(const protocol::history::Event& event);
  const std::set<NodeId>& nodes() const { return drained_; }
  // Before the job's files go home, and afterwards: only then is a store known to have had none.
  void record_files_away(const protocol::JobSpec& spec,
                         const protocol::home::StoreEntries& stores) const;
  void record_empty_nodes(const protocol::JobSpec& spec,
                          const protocol::home::StoreEntries& stores) const;

 private:
  std::set<NodeId> nodes_to_record(const protocol::JobSpec& spec) const;

  std::set<NodeId> drained_;
  std::map<Rank, std::pair<Epoch, NodeId>> moved_;  // where each rank has last arrived
};

// After files have got their names on other nodes.
void note_heirs_of_drained(const protocol::AgentOptions& agents,
                           const protocol::home::Verdict& verdict);

// Outside Slurm, after a job: by replaced machine, the one that has got its files.
void note_replaced_heirs(const Heirs& successors);

// Outside Slurm: the hosts that had these nodes' places before them, and have none now. Later jobs
// may have removed files that such a host still has.
NodeNames former_holders_of(const NodeNames& first_nodes);

// After `ferry recover --gone`.
void note_gone_hosts(const protocol::AgentOptions& agents, JobId job,
                     const std::vector<std::string>& nodes);

// Under Slurm, such nodes count as gone for the rest of the allocation.
void avoid_drained_nodes_of_allocation();

// Elsewhere, each changes places with its heir, and is left out unless it is fit to be a spare.
Result<> avoid_drained_hosts(Nodes& nodes);
void note_launch_on_heirs(const protocol::JobSpec& spec, const Heirs& substitutes);

}  // namespace ferry::cli
