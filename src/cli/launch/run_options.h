// What the user has asked of a launch, in the same terms whichever launcher's options were used.
#pragma once

#include "cli/launch/layout.h"

namespace ferry::cli {

using protocol::CpuLevel;

// Whose rules fill in what the options leave open.
enum class Dialect : std::uint8_t { open_mpi_4, open_mpi_5, hydra, srun };

struct BindingOptions {
  std::optional<protocol::Binding::Kind> kind;  // as the last option for binding has asked
  std::optional<CpuLevel> bind_to;
  std::optional<CpuLevel> map_by;
  std::optional<CpuLevel> rank_by;
  bool ranks_as_mapped = false;
  std::optional<CpuLevel> unit;
  std::optional<std::uint32_t> units_per_rank;
  std::optional<std::uint32_t> ranks_per_object;  // of the level in map_by
  std::vector<protocol::CpuList> lists;
  bool report = false;
};

// Under mpirun and mpiexec, later parts begin with those of the first.
struct MappingOptions {
  std::optional<std::uint32_t> ranks_per_node;
  std::optional<Distribution> distribution;
  std::optional<std::uint32_t> ranks_per_round;  // srun's plane
  bool maps_cyclically = false;
  std::optional<bool> ranks_cyclically;
  BindingOptions binding;
};

struct NodeCount {
  std::uint32_t least = 1;
  std::uint32_t most = 1;
};

struct PartOptions {
  std::vector<std::string> command;
  bool is_multi_prog = false;   // then the command begins with srun's file of programs
  std::string multi_prog_text;  // that file may be a pipe, so it is read once
  std::optional<std::uint32_t> ranks;
  std::string host_file;
  bool is_machine_file = false;  // as -machinefile has named it, which matters to Intel MPI
  std::vector<std::string> host_lists;
  std::optional<NodeCount> node_count;
  std::uint32_t skipped_nodes = 0;
  std::vector<std::string> exports;
  std::optional<std::vector<std::string>> inherited;  // names of variables, if not all
  bool inherits_all = false;                          // whatever the job's list says
  std::string working_directory;
  MappingOptions mapping;
};

struct RunOptions {
  Dialect dialect = Dialect::open_mpi_4;
  bool is_intel = false;  // only with Dialect::hydra
  bool emulates = false;  // ranks go to nodes by the dialect's default too, and not in equal blocks
  std::vector<PartOptions> parts;
  std::vector<std::string> exports;  // for all parts, as is the next
  std::optional<std::vector<std::string>> inherited;
  std::string rank_file;
  std::string default_host_file;  // for a line that names no nodes, outside an allocation
  std::string excluded_hosts;
  std::vector<std::string> step_options;  // for the srun that starts the agents
  protocol::LineLabel label = protocol::LineLabel::none;
  std::optional<std::uint32_t> spares;
  std::uint32_t default_spares = 0;  // from a site file
  bool oversubscribe = false;
  std::optional<std::uint32_t> stand_ins;
  std::optional<std::uint32_t> slots;
  std::string launcher;
  std::string ssh;
  std::string agent_prefix;
  std::string key_file;
  std::string job_name;
  std::string log_directory;
  std::optional<double> node_timeout_seconds;
  std::optional<bool> kills_on_bad_exit;  // srun's -K
  bool is_unbuffered = false;             // srun's -u
  std::string leftovers;                  // wait or kill; empty for the launcher's rule
  bool is_of_ferry_sbatch = false;        // its script was not written for ferry
  bool native = false;
  bool assume_no_kill = false;
  bool common_cpu = false;
};

}  // namespace ferry::cli
