#include "cli/launch/nodes.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <thread>

#include "base/fd.h"
#include "base/hostlist.h"
#include "base/log.h"
#include "base/text.h"
#include "base/text_file.h"
#include "base/timeouts/job.h"
#include "cli/launch/components.h"
#include "cli/launch/drained_nodes.h"
#include "cli/launch/host_names.h"
#include "cli/launch/launchers.h"
#include "cli/launch/places.h"
#include "cli/launch/released_hosts.h"
#include "scheduler/allocation.h"
#include "scheduler/granted_nodes.h"
#include "scheduler/queue.h"

namespace ferry::cli {
namespace {

constexpr std::uint32_t stand_ins_max = 10'000;

// Where users tell mpirun and mpiexec of their nodes.
std::string default_host_file(const RunOptions& options) {
  if (!options.default_host_file.empty()) return options.default_host_file;
  for (const char* name : {"HYDRA_HOST_FILE", "I_MPI_HYDRA_HOST_FILE",
                           "OMPI_MCA_orte_default_hostfile", "PRTE_MCA_prte_default_hostfile"}) {
    if (const char* path = std::getenv(name); path != nullptr && *path != '\0') return path;
  }
  return "";
}

Result<std::vector<Host>> read_host_file(const std::string& path, Ports ports) {
  auto hosts = read_text_file(path).and_then(
      [&](const std::string& text) { return parse_host_file(text, ports); });
  if (!hosts) return fail("bad host file {}: {}", path, hosts.error().message);
  return hosts;
}

Result<std::vector<Host>> read_host_lists(std::span<const std::string> lists, Ports ports) {
  auto hosts = parse_host_list(fmt::to_string(fmt::join(lists, ",")), ports);
  if (!hosts) return fail("bad --host: {}", hosts.error().message);
  return hosts;
}

void add_hosts(std::vector<Host>& hosts, const std::vector<Host>& more) {
  std::map<std::string, std::size_t> places;
  for (const Host& host : hosts) places.emplace(host.name, places.size());
  for (const Host& host : more) {
    if (places.emplace(host.name, hosts.size()).second) {
      hosts.push_back(host);
      continue;
    }
    std::optional<std::uint32_t>& slots = hosts[places[host.name]].slots;
    slots = slots && host.slots ? std::optional(*slots + *host.slots) : std::nullopt;
  }
}

// A part's list chooses among the hosts of the job's files. Without files, the lists are all there
// is.
Result<> read_named_hosts(const RunOptions& options, Ports ports, Nodes& nodes) {
  std::set<std::string> files;
  std::vector<Host> listed;
  for (const PartOptions& part : options.parts) {
    std::vector<Host>& own = nodes.of_parts.emplace_back();
    if (!part.host_file.empty()) own = FERRY_TRY(read_host_file(part.host_file, ports));
    if (!own.empty() && files.insert(part.host_file).second) add_hosts(nodes.hosts, own);
    if (part.host_lists.empty()) continue;
    own = FERRY_TRY(read_host_lists(part.host_lists, ports));
    add_hosts(listed, own);
  }
  const bool lists_only_choose =
      options.dialect == Dialect::srun && (options.stand_ins || scheduler::in_allocation());
  if (files.empty() && !lists_only_choose) nodes.hosts = std::move(listed);
  return {};
}

Result<std::vector<Host>> allocated_hosts(Ports ports,
                                          std::optional<std::uint32_t> step_cpus_per_task) {
  std::vector<Host> hosts;
  for (const scheduler::AllocatedNode& node : FERRY_TRY(scheduler::own_nodes(step_cpus_per_task))) {
    Result<Host> host = parse_one_host(node.name, ports);
    if (!host) return fail("bad node in the allocation: {}", host.error().message);
    host->slots = node.slots;
    host->usual_ranks = node.tasks;
    hosts.push_back(std::move(*host));
  }
  if (hosts.empty()) return fail("the allocation names no node");
  return hosts;
}

// What a node's cores cannot hold goes to the others, as under srun.
void keep_tasks_within_cores(std::vector<Host>& hosts) {
  const std::map<std::string, std::uint32_t> most = scheduler::find_tasks_that_cores_hold();
  const auto is_known = [&](const Host& host) {
    return host.usual_ranks && most.contains(host.name);
  };
  if (!std::ranges::all_of(hosts, is_known)) return;
  const auto room_on = [&](const Host& host) {
    return std::int64_t{std::min(most.at(host.name), host.slots.value_or(0))} - *host.usual_ranks;
  };
  for (Host& full : hosts) {
    while (*full.usual_ranks > most.at(full.name)) {
      Host& roomiest = *std::ranges::max_element(hosts, {}, room_on);
      if (room_on(roomiest) <= 0) return;
      ++*roomiest.usual_ranks;
      full.slots = --*full.usual_ranks;
    }
  }
}

Result<std::vector<Host>> read_shares(const scheduler::Shares& shares, Ports ports) {
  std::string lines;
  for (const auto& [host, slots] : shares) lines += fmt::format("{} slots={}\n", host, slots);
  auto hosts = parse_host_file(lines, ports);
  if (!hosts) return fail("bad list of nodes from the scheduler: {}", hosts.error().message);
  return hosts;
}

Result<std::vector<Host>> unnamed_hosts(const RunOptions& options, Ports ports,
                                        std::span<const RankFileEntry> rank_file) {
  if (options.stand_ins) return std::vector<Host>();
  if (scheduler::in_allocation()) {
    const bool is_step = options.dialect == Dialect::srun && options.parts.size() == 1;
    std::vector<Host> hosts = FERRY_TRY(allocated_hosts(
        ports, is_step ? options.parts[0].mapping.binding.units_per_rank : std::nullopt));
    if (is_step) keep_tasks_within_cores(hosts);
    return hosts;
  }
  if (const std::string file = default_host_file(options); !file.empty()) {
    return read_host_file(file, ports);
  }
  const Result<scheduler::Grant> grant = scheduler::granted_nodes();
  if (grant) {
    if (const auto* file = std::get_if<scheduler::HostFile>(&*grant))
      return read_host_file(file->path, ports);
    if (const auto* shares = std::get_if<scheduler::Shares>(&*grant))
      return read_shares(*shares, ports);
  }
  std::vector<std::string> names;
  for (const RankFileEntry& entry : rank_file) {
    if (!entry.host.starts_with('+')) names.push_back(entry.host);
  }
  if (!names.empty()) return read_host_lists(names, ports);
  if (grant) return std::vector<Host>();
  return fail("{}; name them with --hostfile, or give --local 1 to run all ranks on this host",
              grant.error().message);
}

Result<Launcher> choose_launcher(const RunOptions& options, bool has_hosts) {
  const std::string& asked = options.launcher;
  if (options.stand_ins && (has_hosts || !(asked.empty() || asked == "fork"))) {
    return fail("--local makes its own nodes: drop it, or --host, --hostfile and --launcher");
  }
  if (options.stand_ins) return Launcher::stand_in;
  if (asked == "slurm" || (asked.empty() && scheduler::in_allocation())) {
    if (scheduler::in_allocation()) return Launcher::slurm;
    return fail("--launcher slurm needs an allocation; run ferry under sbatch or salloc");
  }
  if (has_hosts && asked == "fork") {
    return fail("-launcher fork runs all nodes on this machine; write --local K, and no hosts");
  }
  if (has_hosts) return asked == "none" ? Launcher::none : Launcher::ssh;
  if (asked == "none") return fail("--launcher none needs --host or --hostfile");
  if (options.dialect != Dialect::srun) return Launcher::stand_in;
  return fail("ferry srun makes no allocation; run it under sbatch or salloc, or give --local K");
}

// srun knows a node only by the name that the allocation has for it.
void use_allocations_names(Nodes& nodes, bool in_its_order) {
  const auto allocated = scheduler::own_nodes(std::nullopt);
  if (!allocated) return;
  HostIndex index;
  for (const scheduler::AllocatedNode& node : *allocated) index.emplace(node.name, index.size());
  const auto rename = [&](std::vector<Host>& hosts) {
    for (Host& host : hosts) {
      const auto node = find_host(index, host.name);
      if (node != index.end() && node->first != host.name)
        host.name = host.address.host = node->first;
    }
    add_hosts(hosts, std::exchange(hosts, {}));
  };
  rename(nodes.hosts);
  std::ranges::for_each(nodes.of_parts, rename);
  if (!in_its_order) return;
  std::ranges::stable_sort(nodes.hosts, {}, [&](const Host& host) {
    return index.contains(host.name) ? index.at(host.name) : UINT32_MAX;
  });
}

bool follows_order(std::span<const Host> list, std::span<const Host> all) {
  auto next = all.begin();
  return std::ranges::all_of(list, [&](const Host& host) {
    next = std::ranges::find(next, all.end(), host.name, &Host::name);
    return next != all.end();
  });
}

// Where the list states other slots than the allocation's, a place gets those of its heir.
void add_missing_hosts(Nodes& nodes, std::vector<Host> all, const Places& places,
                       const NodeNames& gone) {
  std::map<std::string, std::optional<std::uint32_t>> stated;
  for (const Host& host : nodes.hosts) stated[host.name] = host.slots;
  const bool has_own_slots = std::ranges::any_of(all, [&](const Host& host) {
    const auto slots = stated[host.name];
    return slots && slots != host.slots && slots != host.usual_ranks;
  });
  const bool is_even = std::ranges::all_of(
      nodes.hosts, [&](const Host& host) { return host.slots == nodes.hosts.front().slots; });
  const bool are_alike =
      std::ranges::count(all, all.front().slots, &Host::slots) == std::ssize(all);
  std::map<std::string, std::optional<std::uint32_t>> allocated;
  for (const Host& host : all) allocated[host.name] = host.slots;
  for (Host& host : all) {
    const std::string heir = places.last_heir_of(host.name, gone);
    const auto slots = stated[heir];
    // In a list of unequal slots, an heir's CPUs say nothing of the place.
    const bool are_its_cpus = heir != host.name && !is_even && slots == allocated[heir];
    if (has_own_slots && slots && !are_its_cpus) host.slots = slots;
  }
  const std::vector<Host> whole = with_missing_hosts(nodes.hosts, all);
  const auto has_turns = [](const Host& host) { return host.namings.size() > 1; };
  nodes.keeps_order =
      follows_order(nodes.hosts, all) &&
      std::ranges::any_of(nodes.hosts, has_turns) == std::ranges::any_of(whole, has_turns);
  if (!nodes.keeps_order || (has_own_slots && !(is_even && are_alike)))
    nodes.as_written = std::make_shared<Nodes>(nodes);
  for (std::vector<Host>& own : nodes.of_parts) {
    if (own.size() == nodes.hosts.size()) own = with_missing_hosts(own, all);
  }
  nodes.hosts = whole;
}

// A list that is what is left of an earlier line's, with as many spares, stands for that one.
void restore_lineup(Nodes& nodes, std::size_t spares, const Places& places, const NodeNames& gone) {
  const auto allocated = allocated_hosts(Ports::none, std::nullopt);
  if (!allocated) return;
  NodeNames dropped = gone;
  for (const Host& host : nodes.hosts) dropped.erase(host.name);
  const std::string prefix = fmt::format("{}:", spares);
  std::vector<Host> closest;
  for (const std::string_view lineup : places.lineups) {
    if (!lineup.starts_with(prefix)) continue;
    std::vector<Host> hosts;
    std::vector<std::string> left;
    for (const std::string_view name : split(lineup.substr(prefix.size()), ",")) {
      const auto host = std::ranges::find(*allocated, name, &Host::name);
      if (host != allocated->end()) hosts.push_back(*host);
      if (!dropped.contains(std::string(name))) left.emplace_back(name);
    }
    if (!std::ranges::equal(nodes.hosts, left, {}, &Host::name)) continue;
    if (closest.empty() || hosts.size() < closest.size()) closest = std::move(hosts);
  }
  if (closest.size() > nodes.hosts.size()) add_missing_hosts(nodes, closest, places, gone);
}

std::string describe_lineup(std::span<const Host> hosts, std::size_t spares) {
  std::string text;
  for (const Host& host : hosts) text += (text.empty() ? "" : ",") + host.name;
  return fmt::format("{}:{}", spares, text);
}

// A list of all the nodes that are left was written after the others had gone, unless an earlier
// line chose just these. It stands for the whole allocation.
void complete_list(Nodes& nodes, const Places& places, const NodeNames& gone) {
  const auto allocated = allocated_hosts(Ports::none, std::nullopt);
  if (!allocated) return;
  NodeNames named;
  for (const Host& host : nodes.hosts) named.insert(host.name);
  const auto is_named = [&](const Host& host) { return named.contains(host.name); };
  const auto is_covered = [&](const Host& host) {
    return is_named(host) || gone.contains(host.name);
  };
  if (std::ranges::all_of(*allocated, is_named)) return;
  const std::string choice = compress_hostlist(std::vector(named.begin(), named.end()));
  if (!std::ranges::all_of(*allocated, is_covered) || places.choices.contains(choice)) {
    nodes.choice = choice;
    return;
  }
  add_missing_hosts(nodes, *allocated, places, gone);
}

Result<> replace_gone_nodes(Nodes& nodes, const Places& places, const NodeNames& gone,
                            const NodeNames& excluded) {
  nodes.gone.assign(gone.begin(), gone.end());
  nodes.vacancies = fill_vacancies(nodes.hosts, nodes.spares, places, gone, excluded);
  if (nodes.spares == nodes.hosts.size())
    return fail("the allocation no longer has {}; name other nodes", compress_hostlist(nodes.gone));
  for (Vacancy& vacancy : nodes.vacancies) {
    const auto may_use = [&](const std::vector<Host>& own) {
      return own.empty() || std::ranges::count(own, vacancy.node, &Host::name) > 0;
    };
    vacancy.is_wanted = std::ranges::any_of(nodes.of_parts, may_use);
  }
  for (std::vector<Host>& own : nodes.of_parts) follow_vacancies(own, nodes.vacancies, gone);
  return {};
}

bool is_allocation_suspended() {
  const auto all = scheduler::ask(scheduler::suspended_allocations());
  return all &&
         std::ranges::count(*all, scheduler::own_allocation(), &scheduler::Suspended::id) > 0;
}

// Returns whether it had to wait. An srun would wait too, but would use up the agents' time to
// start.
bool await_resumption() {
  if (!is_allocation_suspended()) return false;
  say("waiting for Slurm to resume allocation {}", scheduler::own_allocation());
  while (is_allocation_suspended()) std::this_thread::sleep_for(timeouts::resumption_poll_interval);
  return true;
}

Result<std::size_t> count_spares(const RunOptions& options, std::size_t nodes) {
  if (options.spares) {
    if (*options.spares < nodes) return *options.spares;
    return fail(
        "--spares {} leaves none of the {} nodes for the ranks; add nodes, or write a lower number",
        *options.spares, nodes);
  }
  const char* text = std::getenv("FERRY_SPARES");
  // A script's small steps on one node have no use for a spare.
  if (nodes == 1) return 0;
  if (text == nullptr || *text == '\0')
    return std::min<std::size_t>(options.default_spares, nodes - 1);
  if (const auto spares = parse_number<std::uint32_t>(text); spares && *spares < nodes) {
    return *spares;
  }
  return fail("FERRY_SPARES must be a number below the job's {} nodes, not '{}'", nodes, text);
}

// To srun, a list with a slash is the name of a file.
Result<std::vector<std::string>> read_excluded(const std::string& list) {
  if (list.find('/') == std::string::npos) return expand_hostlist(list);
  const Result<std::string> text = read_text_file(list);
  if (!text) return fail("bad --exclude: {}", text.error().message);
  std::vector<std::string> names;
  for (const std::string_view line : split(*text, "\r\n")) {
    for (const std::string_view word : split(line.substr(0, line.find('#')), " \t"))
      for (std::string& name : FERRY_TRY(expand_hostlist(word))) names.push_back(std::move(name));
  }
  return names;
}

Result<NodeNames> exclude(const std::string& list, Nodes& nodes) {
  if (list.empty()) return NodeNames();
  const std::vector<std::string> names = FERRY_TRY(read_excluded(list));
  NodeNames excluded(names.begin(), names.end());
  std::set unknown = excluded;
  for (const Host& host : nodes.hosts) unknown.erase(host.name);
  nodes.unknown.assign(unknown.begin(), unknown.end());
  std::erase_if(nodes.hosts, [&](const Host& host) { return excluded.contains(host.name); });
  if (nodes.hosts.empty()) return fail("--exclude {} leaves the job no node", list);
  return excluded;
}

std::uint32_t count_tasks(std::span<const Host> hosts) {
  std::uint32_t tasks = 0;
  for (const Host& host : hosts) tasks += host.usual_ranks.value_or(0);
  return tasks;
}

}  // namespace

Result<Nodes> find_nodes_of_job(const RunOptions& options,
                                std::span<const RankFileEntry> rank_file) {
  const Ports ports = options.launcher == "none" ? Ports::allowed : Ports::none;
  if (scheduler::in_allocation() && !options.stand_ins) {
    // Without an answer the variables stand, and the step fails if they name a node that is gone.
    auto variables = scheduler::find_current_variables();
    if (variables && await_resumption()) variables = scheduler::find_current_variables();
    if (variables) {
      for (const auto& [name, value] : *variables)
        setenv(name.c_str(), value.c_str(), 1);  // for the ranks and for srun too
    }
  }
  if (const auto components = FERRY_TRY(components_of_line(options)); !components.empty()) {
    return nodes_of_components(options, components,
                               FERRY_TRY(count_spares(options, components.front().size())));
  }
  Nodes nodes;
  FERRY_TRY(read_named_hosts(options, ports, nodes));
  if (nodes.hosts.empty()) nodes.hosts = FERRY_TRY(unnamed_hosts(options, ports, rank_file));
  nodes.launcher = FERRY_TRY(choose_launcher(options, !nodes.hosts.empty()));
  if (nodes.launcher == Launcher::stand_in) {
    const std::uint32_t count = options.stand_ins.value_or(1);
    if (count == 0 || count > stand_ins_max) {
      return fail("--local takes from 1 to {} nodes, not {}", stand_ins_max, count);
    }
    nodes.hosts = stand_in_hosts(count);
  }
  if (nodes.launcher == Launcher::slurm) avoid_drained_nodes_of_allocation();
  const NodeNames gone = nodes.launcher == Launcher::slurm ? gone_node_names() : NodeNames();
  if (!gone.empty()) nodes.places = read_places(scheduler::own_allocation());
  const Places& places = nodes.places;
  if (nodes.launcher == Launcher::slurm) {
    use_allocations_names(nodes, options.dialect == Dialect::srun);
    const std::size_t spares =
        options.spares ? *options.spares : count_spares(options, nodes.hosts.size()).value_or(0);
    restore_lineup(nodes, spares, places, gone);
    complete_list(nodes, places, gone);
    const auto has_had_files = [&](const std::string& node) {
      return places.has_own_place(node) || places.heirs.contains(node);
    };
    // Without spares or places to keep, a list that cannot be completed for certain need not be.
    if (nodes.as_written && spares == 0 && std::ranges::none_of(gone, has_had_files))
      nodes = Nodes(*nodes.as_written);
    if (spares > 0) nodes.lineup = describe_lineup(nodes.hosts, spares);
  }
  std::vector<Host> left_out = nodes.hosts;
  const NodeNames excluded = FERRY_TRY(exclude(options.excluded_hosts, nodes));
  std::erase_if(left_out, [&](const Host& host) {
    return !excluded.contains(host.name) || gone.contains(host.name);
  });
  for (Host& host : nodes.hosts) host.slots = host.slots ? host.slots : options.slots;
  nodes.spares = FERRY_TRY(count_spares(options, nodes.hosts.size()));
  if (!gone.empty()) FERRY_TRY(replace_gone_nodes(nodes, places, gone, excluded));
  if (rank_file.empty() && (nodes.launcher == Launcher::ssh || nodes.launcher == Launcher::none)) {
    FERRY_TRY(follow_released_hosts(nodes));
    FERRY_TRY(avoid_drained_hosts(nodes));
  }
  const std::uint32_t tasks =
      count_tasks(left_out) +
      count_tasks(std::span(nodes.hosts).first(nodes.hosts.size() - nodes.spares));
  if (scheduler::has_task_count() && tasks > 0) nodes.allocated_tasks = tasks;
  return nodes;
}

}  // namespace ferry::cli
