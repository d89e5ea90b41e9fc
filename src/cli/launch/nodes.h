// Which nodes a job has, and how their agents start.
#pragma once

#include <memory>

#include "cli/launch/rank_file.h"
#include "cli/launch/run_options.h"
#include "cli/launch/substitutes.h"

namespace ferry::cli {

using protocol::Launcher;

struct Nodes {
  Launcher launcher = Launcher::stand_in;
  std::vector<Host> hosts;  // the spares are last
  std::size_t spares = 0;
  std::vector<std::vector<std::string>> components;  // see AgentOptions
  // The tasks that the Slurm allocation was asked for, less those of the spares.
  std::optional<std::uint32_t> allocated_tasks;
  std::vector<std::vector<Host>> of_parts;  // those that each part names; none if it may use all
  std::vector<std::string> gone;            // those that have left the Slurm allocation
  std::vector<std::string> unknown;         // those that --exclude names, and the job does not have
  std::vector<Vacancy> vacancies;
  Heirs heirs_of_drained;  // outside Slurm; see drained_nodes.h
  Places places;           // empty unless a node has left
  // The line as it stands, if its list lacks gone nodes and does not show where they would be.
  std::shared_ptr<const Nodes> as_written;
  bool keeps_order = true;  // or else that has changed the order or the turns, and not just slots
  std::string choice;       // see LinePlaces
  std::string lineup;       // see LinePlaces
};

Result<Nodes> find_nodes_of_job(const RunOptions& options,
                                std::span<const RankFileEntry> rank_file);

}  // namespace ferry::cli
