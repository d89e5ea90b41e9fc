#include "base/hostlist.h"
#include "base/text.h"
#include "scheduler/allocation.h"
#include "scheduler/variables.h"

namespace ferry::scheduler {
namespace {

std::string variable_of_component(const char* name, std::size_t index) {
  return variable(fmt::format("{}_HET_GROUP_{}", name, index).c_str());
}

// Unless the component has asked for a number of tasks, srun starts as many on each node.
Result<Component> read_component(std::size_t index) {
  const auto value = [index](const char* name) { return variable_of_component(name, index); };
  const auto names = expand_hostlist(value("SLURM_JOB_NODELIST"));
  const auto cpus = expand_counts(value("SLURM_JOB_CPUS_PER_NODE"));
  const auto tasks = expand_counts(value("SLURM_TASKS_PER_NODE"));
  if (!names || !cpus || !tasks || names->empty() || cpus->size() != names->size() ||
      tasks->size() != names->size())
    return fail("Slurm's variables that end in _HET_GROUP_{} do not describe a component", index);
  const auto each = parse_number<std::uint32_t>(value("SLURM_NTASKS_PER_NODE")).value_or(1);
  Component nodes;
  for (std::size_t node = 0; node < names->size(); ++node)
    nodes.push_back(
        {(*names)[node], (*cpus)[node], value("SLURM_NTASKS").empty() ? each : (*tasks)[node]});
  return nodes;
}

}  // namespace

// A job that a heterogeneous one has submitted inherits these variables.
Result<std::vector<Component>> own_components() {
  std::vector<Component> components;
  if (!in_allocation() || variable_of_component("SLURM_JOB_ID", 0) != own_allocation())
    return components;
  const std::size_t count = parse_number<std::size_t>(variable("SLURM_HET_SIZE")).value_or(0);
  while (components.size() < count)
    components.push_back(FERRY_TRY(read_component(components.size())));
  return components;
}

}  // namespace ferry::scheduler
