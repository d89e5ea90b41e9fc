#include "cli/launch/components.h"

#include <algorithm>

#include "base/hostlist.h"
#include "cli/launch/places.h"

namespace ferry::cli {
namespace {

Result<> check_line_of_components(const RunOptions& options) {
  const auto names_file = [](const PartOptions& part) { return !part.host_file.empty(); };
  if (!options.excluded_hosts.empty() || std::ranges::any_of(options.parts, names_file))
    return fail(
        "in a heterogeneous job, choose a part's nodes with a list after --nodelist, and not with "
        "a file or --exclude");
  if (!options.step_options.empty()) {
    return fail("{} would apply to every component of the heterogeneous job; give it to sbatch",
                options.step_options.front());
  }
  if (!options.launcher.empty() && options.launcher != "slurm")
    return fail("the agents of a heterogeneous job start only by srun; drop --launcher");
  if (!gone_node_names().empty())
    return fail(
        "a heterogeneous job that has lost a node can start programs only on its first component");
  return {};
}

Result<std::vector<Host>> hosts_of_component(const scheduler::Component& component,
                                             const PartOptions& part) {
  std::vector<Host> hosts;
  for (const scheduler::AllocatedNode& node : component) {
    Host& host = hosts.emplace_back(FERRY_TRY(parse_one_host(node.name, Ports::none)));
    host.usual_ranks = node.tasks;
    host.slots = node.slots;
    if (host.slots && part.mapping.binding.units_per_rank)
      *host.slots /= *part.mapping.binding.units_per_rank;
  }
  return hosts;
}

Result<std::vector<Host>> chosen_by_part(const std::vector<Host>& hosts, const PartOptions& part) {
  if (part.host_lists.empty()) return hosts;
  std::vector<Host> named =
      FERRY_TRY(parse_host_list(fmt::to_string(fmt::join(part.host_lists, ",")), Ports::none));
  for (const Host& host : named) {
    if (std::ranges::count(hosts, host.name, &Host::name) == 0)
      return fail("{} is not in the component of {} in this heterogeneous job", host.name,
                  part.command.front());
  }
  return named;
}

}  // namespace

Result<std::vector<scheduler::Component>> components_of_line(const RunOptions& options) {
  std::vector<scheduler::Component> components;
  if (options.dialect != Dialect::srun || options.parts.size() < 2 || options.stand_ins)
    return components;
  components = FERRY_TRY(scheduler::own_components());
  if (components.empty()) return components;
  if (components.size() < options.parts.size()) {
    return fail(
        "the line has {} parts, and the heterogeneous job has {} components; give each part its "
        "own",
        options.parts.size(), components.size());
  }
  FERRY_TRY(check_line_of_components(options));
  components.resize(options.parts.size());
  return components;
}

Result<Nodes> nodes_of_components(const RunOptions& options,
                                  std::span<const scheduler::Component> components,
                                  std::size_t spares) {
  Nodes nodes{.launcher = Launcher::slurm, .spares = spares};
  for (std::size_t index = 0; index < components.size(); ++index) {
    const std::vector<Host> hosts =
        FERRY_TRY(hosts_of_component(components[index], options.parts[index]));
    nodes.of_parts.push_back(FERRY_TRY(chosen_by_part(hosts, options.parts[index])));
    std::vector<std::string>& names = nodes.components.emplace_back();
    for (const Host& host : hosts) {
      if (std::ranges::count(nodes.hosts, host.name, &Host::name) > 0)
        return fail(
            "two components of the heterogeneous job share {}; ask for whole nodes with "
            "--exclusive",
            host.name);
      names.push_back(nodes.hosts.emplace_back(host).name);
    }
  }
  const auto end_of_first = nodes.hosts.begin() + std::ssize(components.front());
  std::rotate(end_of_first - static_cast<std::ptrdiff_t>(spares), end_of_first, nodes.hosts.end());
  return nodes;
}

}  // namespace ferry::cli
