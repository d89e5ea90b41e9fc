// An allocation's record of the nodes on which its jobs have begun, and of who has taken the place
// of each that has left. Later jobs follow it, so that each rank finds its own local files.
#pragma once

#include <map>
#include <set>

#include "protocol/home/verdict.h"
#include "protocol/job_spec.h"

namespace ferry::cli {

using NodeNames = std::set<std::string>;
using Heirs = std::map<std::string, std::string>;  // by first node: the node that has its files

struct Places {
  NodeNames first_nodes;  // of any job so far, in their own place
  NodeNames spares;       // those of them that have been spares since, as after a step that stages
  // An heir counts only once its node is gone. Slurm may take that long after the job, or never.
  Heirs heirs;
  NodeNames refilled;   // they were drained, and a job's directory has then gone home to them
  NodeNames contested;  // their heirs have another version in place of one of their files
  NodeNames avoided;    // they are in the allocation, but drained or off, and count as gone
  std::set<std::string> mappings;  // "NODE*RANKS,..." of each line, in the order of its ranks
  Duration began{};                // when the allocation did; a Unix time, or zero
  std::set<std::string> choices;   // the lists by which lines have taken only some of the nodes
  std::set<std::string> lineups;   // "SPARES:LIST" of each line with spares, in the line's order

  bool has_own_place(const std::string& node) const {
    return first_nodes.contains(node) && !spares.contains(node);
  }

  // The node that has, or last had, this one's files.
  std::string last_heir_of(std::string node, const NodeNames& gone) const;
};

Places read_places(const std::string& allocation);
NodeNames gone_node_names();  // of this process's allocation

// The job's nodes on which it has not begun, and whose files a later job may look for.
NodeNames places_of_other_jobs(const protocol::JobSpec& spec);

// For a job whose record does not list its first nodes.
std::vector<NodeId> nodes_with_own_place(const protocol::JobSpec& spec);

// The job's nodes that are the most fit to take the files and the place of a gone one.
void name_possible_heirs(const protocol::JobSpec& spec, const NodeNames& outside,
                         protocol::home::Gather& question);

// What a job's spec does not say of its launch line.
struct LinePlaces {
  std::size_t spares = 0;
  Heirs substitutes;   // by gone node
  std::string choice;  // empty if the line has all nodes
  std::string lineup;  // empty if it has no spares
  Heirs heirs_of_drained;
  bool is_step_on_each_node = false;
};
void note_launch(const protocol::JobSpec& spec, const LinePlaces& line);

// With the heir of each, if it has one.
void note_avoided(const std::string& allocation, const Heirs& nodes);

// After files have gone home. `chosen` are the question's possible heirs.
void note_homecoming(const protocol::AgentOptions& agents, const protocol::home::Verdict& verdict,
                     const std::vector<std::string>& chosen);
void note_refilled_nodes(const protocol::JobSpec& spec, const protocol::home::StoreEntries& stores);

// The user has said that later jobs do without these nodes' files.
void note_given_up(const std::string& allocation, const std::vector<std::string>& nodes);

}  // namespace ferry::cli
