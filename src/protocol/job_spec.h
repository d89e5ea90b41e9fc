// All that is fixed about a job when it starts. Every agent has a copy. Only the node timeout and
// the nodes' machines change later.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/declared_directories.h"
#include "base/resource_limit.h"
#include "base/time.h"
#include "base/timeouts/job.h"
#include "protocol/binding.h"
#include "protocol/ids.h"
#include "protocol/launcher_rules.h"
#include "protocol/move/method.h"

namespace ferry::protocol {

struct Address {
  std::string host;
  std::uint16_t port = 0;
  std::string ip_at_launch;  // dialed while no name server answers; empty if it is not known
};

// A machine that `ferry replace` has taken out of the job.
struct FormerMachine {
  std::string name;
  Duration until{};  // in Unix time
};

// One of the job's places for a machine, and the machine that has it now.
struct NodeSpec {
  std::string name;
  Address address;
  std::uint32_t slots = 0;
  bool runs_batch_script = false;
  bool may_lack_no_kill = false;       // the node is in a Slurm allocation
  std::string user;                    // for ssh; empty for the user's own name
  bool runs_launcher = false;          // `ferry run` was started on its host
  std::vector<FormerMachine> former;   // the oldest first
  std::uint32_t allocated_cpus = 0;    // by a scheduler, at the launch; 0 if that is not known
  bool under_other_scheduler = false;  // one that ferry cannot ask
  bool manages_steps = false;          // for Slurm; it then also counts as running the script
  // Only in a job that borrows: the name under which the launch line, or the job's script, knows
  // the machine. A borrowed machine has that of the node which it relieves.
  std::string role;
  std::string allocation;  // Slurm's id of the one that has the machine, unless that is the first

  // A job that borrows keeps places without a machine, since a destination needs a number.
  bool is_vacant() const { return address.host.empty() && address.port == UINT16_MAX; }
  void vacate() { name.clear(), address = {.port = UINT16_MAX}; }
  Generation generation() const { return former.size(); }

  // A root that is cut off may give a place away that the job then gives to another machine. The
  // first of the two can have had no rank, so the later one counts.
  bool supersedes(const NodeSpec& other) const {
    if (former.empty() || former.size() != other.former.size())
      return former.size() > other.former.size();
    return former.back().until > other.former.back().until;
  }

  // Why the node's loss would end the job even after a drain. Empty if it would not.
  std::string why_it_must_stay_on() const {
    if (manages_steps) return "Slurm manages the job's steps there (enable_stepmgr)";
    if (runs_batch_script) return "it runs the job's script, and Slurm ends a job that loses that";
    if (runs_launcher) return "`ferry run` was started there, and a shutdown would stop the job";
    if (under_other_scheduler)
      return "the scheduler may end a job that loses a node; if it does not, start the job with "
             "--assume-no-kill";
    if (!may_lack_no_kill) return "";
    return "without --no-kill, Slurm ends a job that loses any node of its allocation";
  }
};

// The node of that name, or else the one that has taken the place of a machine of that name.
template <class Nodes>
std::optional<NodeId> find_node_or_successor(const Nodes& nodes, std::string_view name) {
  auto found = std::ranges::find_if(nodes, [&](const auto& node) { return node.name == name; });
  if (found == nodes.end()) {
    found = std::ranges::find_if(nodes, [&](const auto& node) {
      return std::ranges::count(node.former, name, &FormerMachine::name) > 0;
    });
  }
  return found != nodes.end() ? std::optional<NodeId>(found - nodes.begin()) : std::nullopt;
}

// What the ranks of one part of a launch line have in common. Colons separate the parts.
struct Part {
  std::vector<std::string> environment;  // NAME=value
  std::string working_directory;
  Binding binding;
  // Only for standing agents. The others have it from srun or from the login, as mpirun's do.
  std::optional<std::uint32_t> umask;
  std::vector<ResourceLimit> limits;
};

struct Program {
  std::vector<std::string> arguments;
  std::uint32_t part = 0;
  std::uint32_t application = 0;  // MPI_APPNUM
};

// What each line of output begins with: "[1,7]<stdout>:", "[7] " or "7: ".
enum class LineLabel : std::uint8_t { none, open_mpi, hydra, srun, open_mpi_5 };

// How nodes come to be drained without a command.
struct AutoDrainConfig {
  bool auto_drain = false;
  std::string health_command;
  Duration health_period = timeouts::default_health_interval;
  Duration notice = timeouts::default_notice;  // after SIGTERM or a failed health command
  std::int32_t late_signal = 0;  // for all ranks, if a drain will miss its deadline; 0 for none
  move::Method method = move::Method::automatic;  // that the site files give to `ferry drain`
};

enum class Launcher : std::uint8_t { stand_in, ssh, slurm, none };

// Set for an agent whose environment is that of a remote shell's login.
constexpr const char* after_login_variable = "FERRY_AFTER_LOGIN";

// How the job's agents were started, so that a command can start one of them anew.
struct AgentOptions {
  Launcher launcher = Launcher::none;
  std::vector<std::string> prefix;          // the command that each agent runs under, if any
  std::string log_directory;                // empty leaves each agent its default
  std::string ssh;                          // the program and its options
  std::string allocation;                   // Slurm's id of the job
  std::vector<std::string> step_options;    // for srun
  std::string step_name;                    // of every step that carries agents of this job
  std::optional<std::string> munge_socket;  // if Slurm uses MUNGE; empty for its default
  std::string key_file;                     // of standing agents; empty for the default
  // The nodes of each component of a heterogeneous allocation; empty if the job uses only one.
  std::vector<std::vector<std::string>> components;
  Bytes launchers_disks;  // an image::local::Disks, if there is a prefix
};

// How nodes leave the job and return to it without a command.
struct RejoinConfig {
  bool automatic = false;  // `ferry watch` starts new agents
  bool hand_back = false;  // `ferry watch` gives up the nodes that Slurm wants back
  bool spread = true;      // ranks leave a crowded node when another has room
  std::vector<std::string> sbatch_options;  // for a second allocation
  std::string permit_digest;                // by which a new agent knows the job's true offer
  Duration replace_after{};  // how long a scheduler may keep a node before any other will do
  // The first allocation's, for a node that the scheduler chooses.
  std::string constraint;
  std::vector<std::string> excluded;
  bool borrows = false;        // a drain that has no room waits for `ferry watch` to get a machine
  std::string borrow_command;  // empty if Slurm lends the machines
  std::string release_command;
  bool ends_with_script = false;  // of `ferry sbatch`, whose other allocations end with the first
};

// The source from which a launcher reads rank 0's input. It is described so that the next launcher
// can recognise it.
struct InputSource {
  std::string name;  // a path, or words for the user
  std::string identity;
  // Only for a file, which can be read again: the offset of the input's first byte.
  std::optional<std::int64_t> origin;
};

struct TimeLimit {
  Duration length{};
  Duration used{};  // when the spec was sent
};

// What the launcher's $FERRY_HOME knows of earlier jobs; see agent/home/left_seals.h.
struct KnownRecords {
  std::uint64_t id = 0;     // of the directory of records; zero if it has none
  std::vector<JobId> jobs;  // that it still has on record
};

struct JobSpec {
  JobId id = 0;
  std::string name;
  std::vector<NodeSpec> nodes;
  std::vector<NodeId> first_nodes;  // for each rank, where it starts
  std::vector<Part> parts;
  std::vector<Program> programs;
  std::vector<std::uint32_t> rank_programs;  // for each rank, which of those it runs
  AgentOptions agents;
  bool native = false;
  bool independent_ranks = false;   // see group.h
  bool slurm_polls_memory = false;  // and kills a job whose resident sizes add up to over --mem
  bool slurm_signals_every_process = false;  // of a step, and not only the agent
  std::string link = "auto";                 // between nodes: auto, tcp or rdma
  LineLabel label = LineLabel::none;
  std::optional<std::string> input;  // the whole input of rank 0, unless the launchers read it
  std::optional<InputSource> input_source;  // the first launcher's
  Duration node_timeout = timeouts::default_node_timeout;
  Duration unattended_timeout = timeouts::default_unattended;
  std::optional<TimeLimit> time_limit;
  LauncherRules rules;
  AutoDrainConfig auto_drain_config;
  RejoinConfig rejoin_config;
  std::vector<std::string> interfaces;  // names or subnets; empty to take the fastest network
  std::vector<std::string> accepted;    // names of the losses that every move may cause
  DeclaredDirectories declared;
  KnownRecords records;

  std::uint32_t rank_count() const { return first_nodes.size(); }
  std::uint32_t node_count() const { return nodes.size(); }

  const Program& program_of(Rank rank) const { return programs[rank_programs[rank]]; }
  const Part& part_of(Rank rank) const { return parts[program_of(rank).part]; }

  std::vector<Rank> first_ranks_on(NodeId node) const {
    std::vector<Rank> ranks;
    for (Rank rank = 0; rank < rank_count(); ++rank) {
      if (first_nodes[rank] == node) ranks.push_back(rank);
    }
    return ranks;
  }

  std::size_t most_ranks_at_launch() const {
    std::vector<std::size_t> counts(node_count());
    std::size_t most = 0;
    for (const NodeId node : first_nodes) most = std::max(most, ++counts[node]);
    return most;
  }

  // Whether two nodes are on one machine, as stand-in nodes are. Only a stand-in node can be sure
  // of that about a vacant place.
  bool share_a_host(NodeId one, NodeId other) const {
    if (nodes[one].is_vacant() || nodes[other].is_vacant())
      return agents.launcher == Launcher::stand_in;
    return nodes[one].address.host == nodes[other].address.host;
  }

  // The nodes with a machine, apart from `node`, from the next higher one round to the next lower.
  std::vector<NodeId> others_after(NodeId node) const {
    std::vector<NodeId> others;
    for (NodeId step = 1; step < node_count(); ++step) {
      if (const NodeId other = (node + step) % node_count(); !nodes[other].is_vacant())
        others.push_back(other);
    }
    return others;
  }

  // Whether both have a machine, and one was borrowed to relieve the other.
  bool share_a_role(NodeId one, NodeId other) const {
    return one != other && !nodes[one].role.empty() && nodes[one].role == nodes[other].role &&
           !nodes[one].is_vacant() && !nodes[other].is_vacant();
  }

  std::uint64_t count_replacements() const {
    std::uint64_t count = 0;
    for (const NodeSpec& node : nodes) count += node.generation();
    return count;
  }

  std::vector<Address> addresses() const {
    std::vector<Address> all;
    all.reserve(nodes.size());
    for (const NodeSpec& node : nodes) all.push_back(node.address);
    return all;
  }
};

}  // namespace ferry::protocol
