// ferry slurm-env: prints shell commands that bring Slurm's variables up to date.
#include <algorithm>

#include "base/installation.h"
#include "base/log.h"
#include "cli/launch/shell_words.h"
#include "cli/launch/substitutes.h"
#include "cli/script/job_shape.h"
#include "cli/subcommands.h"
#include "scheduler/allocation.h"

namespace ferry::cli {
namespace {

// Those that have another node's place, unless that is where Slurm's order of nodes has them
// anyway.
Result<std::vector<Vacancy>> find_misplaced_heirs() {
  const Places places = read_places(scheduler::own_allocation());
  const NodeNames gone = gone_node_names();
  std::vector<Host> hosts;
  std::map<std::string, std::size_t> positions;
  for (const scheduler::AllocatedNode& node : FERRY_TRY(scheduler::own_nodes(std::nullopt))) {
    positions.emplace(node.name, hosts.size());
    hosts.push_back({.name = node.name});
  }
  std::size_t spares = 0;
  std::vector<Vacancy> heirs = fill_vacancies(hosts, spares, places, gone, {});
  const bool has_slurms_order =
      std::ranges::is_sorted(hosts, {}, [&](const Host& host) { return positions[host.name]; });
  std::erase_if(heirs, [&](const Vacancy& vacancy) {
    return has_slurms_order || places.last_heir_of(vacancy.node, gone) != vacancy.substitute;
  });
  return heirs;
}

// No variable gives srun an order of nodes without also fixing each task's node.
void print_stand_in_for_srun(std::span<const Vacancy> heirs) {
  if (heirs.empty()) return;
  fmt::print("srun() {{ {} srun --spares 0 \"$@\"; }};\n", quoted_for_shell(own_executable()));
  fmt::print("[ -z \"${{BASH_VERSION:-}}\" ] || export -f srun\n");
  for (const Vacancy& heir : heirs)
    say("{} has the place and the local files of {}", heir.substitute, heir.node);
  say("in this shell `srun` now runs `ferry srun`, which numbers tasks by those places; `command "
      "srun` runs Slurm's, which numbers them in another order");
}

}  // namespace

Action declare_slurm_env(Syntax&) {
  return []() -> Result<int> {
    if (!scheduler::in_allocation())
      return fail("this is no allocation; run it under sbatch or salloc");
    if (learn_shape() == Shape::split) return 0;  // every role gets a machine again
    for (const auto& [name, value] : FERRY_TRY(scheduler::find_current_variables())) {
      // The semicolons serve an `eval` without quotes, which joins the lines.
      fmt::print("export {}={};\n", name, quoted_for_shell(value));
      setenv(name.c_str(), value.c_str(), 1);
    }
    if (!gone_node_names().empty()) print_stand_in_for_srun(FERRY_TRY(find_misplaced_heirs()));
    return 0;
  };
}

}  // namespace ferry::cli
