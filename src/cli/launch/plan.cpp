#include "cli/launch/plan.h"

#include <sys/stat.h>

#include <filesystem>
#include <ranges>

#include "agent/contact.h"
#include "agent/hosting/cpu_places.h"
#include "agent/root_key.h"
#include "base/codec.h"
#include "base/fd.h"
#include "base/hostlist.h"
#include "base/random.h"
#include "base/text.h"
#include "base/text_file.h"
#include "cli/launch/binding_rules.h"
#include "cli/launch/default_spares.h"
#include "cli/launch/kept_places.h"
#include "cli/launch/programs.h"
#include "cli/launch/rules.h"
#include "cli/launch/shell_words.h"
#include "cli/launch/shrunk_lines.h"
#include "cli/mpi/variables.h"
#include "cli/seconds.h"
#include "image/local/disks.h"
#include "scheduler/allocation.h"
#include "scheduler/cluster.h"
#include "scheduler/granted_nodes.h"
#include "scheduler/members.h"
#include "scheduler/needed_nodes.h"

namespace ferry::cli {
namespace {

using Kind = protocol::Binding::Kind;

Result<std::vector<RankFileEntry>> read_rank_file(const std::string& path) {
  if (path.empty()) return std::vector<RankFileEntry>();
  auto entries = read_text_file(path).and_then(parse_rank_file);
  if (!entries) return fail("bad rank file {}: {}", path, entries.error().message);
  return entries;
}

std::vector<AgentCommand> agent_commands(const AgentOptions& agents, Nodes& nodes) {
  if (nodes.launcher == Launcher::none) return {};
  if (nodes.launcher == Launcher::stand_in) return stand_in_commands(nodes.hosts, agents);
  if (nodes.launcher == Launcher::slurm) return step_commands(nodes.hosts, agents);
  return ssh_commands(nodes.hosts, agents);
}

Result<net::Key> choose_root_key(const RunOptions& options, Launcher launcher) {
  if (launcher != Launcher::none && options.key_file.empty()) return net::Key::random();
  return agent::read_root_key(options.key_file);
}

// Hydra and rank files may put more ranks on a node than it has slots.
std::vector<protocol::NodeSpec> describe_nodes(const RunOptions& options, const Nodes& nodes,
                                               const Mapping& mapping) {
  const std::uint32_t ranks = mapping.first_nodes.size();
  std::vector<std::uint32_t> ranks_on(nodes.hosts.size());
  for (const NodeId node : mapping.first_nodes) ++ranks_on[node];
  std::vector<protocol::NodeSpec> specs;
  for (const Host& host : nodes.hosts) {
    const auto vacancy = std::ranges::find(nodes.vacancies, host.name, &Vacancy::substitute);
    const auto own_slots = vacancy != nodes.vacancies.end() ? vacancy->slots : host.slots;
    const std::uint32_t slots = options.oversubscribe ? ranks : own_slots.value_or(ranks);
    specs.push_back({host.name, host.address, std::max(slots, ranks_on[specs.size()])});
    specs.back().user = host.user;
  }
  return specs;
}

void pass_umask_on(protocol::JobSpec& spec) {
  const mode_t mask = umask(S_IRWXG | S_IRWXO);
  umask(mask);
  for (protocol::Part& part : spec.parts) part.umask = mask;
}

Result<> describe_job(const RunOptions& options, const Nodes& nodes, const Mapping& mapping,
                      protocol::JobSpec& spec) {
  if (mapping.first_nodes.size() > ranks_max) return fail("a job has at most {} ranks", ranks_max);
  spec = {.name = options.job_name,
          .nodes = describe_nodes(options, nodes, mapping),
          .first_nodes = mapping.first_nodes,
          .native = options.native,
          .label = options.label};
  FERRY_TRY(describe_programs(options, mapping, spec));
  if (spec.name.empty())
    spec.name = std::filesystem::path(spec.programs[0].arguments[0]).filename();
  if (options.node_timeout_seconds) {
    spec.node_timeout = FERRY_TRY(checked_seconds("--node-timeout", *options.node_timeout_seconds));
  }
  if (nodes.launcher == Launcher::stand_in) return {};
  if (scheduler::in_allocation()) {
    const auto settings =
        scheduler::ask_for_launch(scheduler::settings()).value_or(scheduler::Settings());
    spec.slurm_signals_every_process = settings.signals_every_process;
    if (options.native) return {};
    scheduler::mark_needed_nodes(spec.nodes, options.assume_no_kill);
    spec.slurm_polls_memory = settings.polls_memory;
  } else if (!options.native && !options.assume_no_kill && scheduler::in_job_of_other_scheduler()) {
    for (protocol::NodeSpec& node : spec.nodes) node.under_other_scheduler = true;
  }
  return {};
}

void bind_parts(const RunOptions& options, std::span<const RankFileEntry> rank_file,
                protocol::JobSpec& spec) {
  for (std::size_t index = 0; index < spec.parts.size(); ++index) {
    BindingOptions asked = options.parts[index].mapping.binding;
    if (!rank_file.empty() && asked.kind != Kind::none) {
      asked = {.kind = Kind::core_lists, .report = asked.report};
      for (const RankFileEntry& entry : rank_file) asked.lists.push_back(entry.cores);
    }
    const mpi::Variables variables(spec.parts[index].environment);
    const auto threads =
        parse_number<std::uint32_t>(variables.find("OMP_NUM_THREADS").value_or(""));
    spec.parts[index].binding =
        choose_binding(options, asked, spec.rank_count(), std::max(threads.value_or(1), 1U));
  }
}

// Each stand-in node would take the whole machine for its own.
void unbind_crowded_stand_ins(const agent::CpuTopology& own_cpus, Plan& plan) {
  for (protocol::Part& part : plan.spec.parts) {
    protocol::Binding& binding = part.binding;
    if (binding.kind != Kind::by_level || ranks_fit(binding, own_cpus, plan.spec.rank_count())) {
      continue;
    }
    if (binding.requested) plan.notes.emplace_back("ranks are not bound: they need more CPUs");
    binding.kind = Kind::none;
  }
}

void note_differences_from_srun(const RunOptions& options, const Nodes& nodes, Plan& plan) {
  if (options.dialect != Dialect::srun || options.parts.size() > 1) return;
  const PartOptions& part = options.parts.front();
  const Rank ranks = plan.spec.rank_count();
  if (!part.ranks && nodes.allocated_tasks.value_or(ranks) != ranks) {
    plan.notes.push_back(
        fmt::format("the line gives {} as the number of ranks, where srun takes the allocation's "
                    "{}; write -n to choose",
                    ranks, *nodes.allocated_tasks));
  }
  const std::size_t named = nodes.of_parts.front().size();
  if (!part.host_lists.empty() && !part.node_count && nodes.launcher == Launcher::slurm &&
      named < std::min<std::size_t>(ranks, nodes.hosts.size() - nodes.spares)) {
    plan.notes.push_back(fmt::format(
        "ranks start only on the nodes of --nodelist, as under srun with -N {}", named));
  }
}

void note_differences(const RunOptions& options, const Nodes& nodes,
                      const agent::CpuTopology& own_cpus, Plan& plan) {
  if (nodes.launcher == Launcher::stand_in || !options.rank_file.empty()) return;
  note_differences_from_srun(options, nodes, plan);
  const BindingOptions& binding = options.parts.front().mapping.binding;
  if (binding.ranks_per_object &&
      std::ranges::count(nodes.hosts, own_host_name(), &Host::name) == 0) {
    plan.notes.push_back(
        fmt::format("ppr takes each node to be like this host, which has {} of "
                    "those objects; ppr:N:node makes no such guess",
                    split_by(*binding.map_by, own_cpus).size()));
  }
  if (options.emulates || nodes.launcher == Launcher::none) return;
  RunOptions original = options;
  original.emulates = true;
  if (!original.parts.front().ranks) original.parts.front().ranks = plan.spec.rank_count();
  const Result<Mapping> theirs = map_ranks(original, nodes, own_cpus);
  if (!theirs || theirs->first_nodes == plan.spec.first_nodes) return;
  plan.notes.push_back(fmt::format(
      "ranks start in equal blocks, which is not where {} puts them; for that, give --emulate auto",
      options.dialect == Dialect::hydra ? "mpiexec" : "mpirun"));
}

void note_vacancies(const Nodes& nodes, Plan& plan) {
  plan.places = {.spares = nodes.spares, .choice = nodes.choice, .lineup = nodes.lineup};
  plan.places.heirs_of_drained = nodes.heirs_of_drained;
  for (const auto& [node, heir] : nodes.heirs_of_drained) {
    if (heir != node)
      plan.notes.push_back(fmt::format(
          "{1} has the place and the local files of {0}, which an earlier job has drained; "
          "to use the list of hosts as it is written, remove {2}/drained-nodes",
          node, heir, agent::ferry_home()));
  }
  NodeNames first_nodes;
  for (const NodeId node : plan.spec.first_nodes) first_nodes.insert(nodes.hosts[node].name);
  for (const Vacancy& vacancy : nodes.vacancies) {
    const bool has_ranks = first_nodes.contains(vacancy.substitute);
    if (!vacancy.is_wanted || !(has_ranks || vacancy.substitute.empty())) continue;
    if (!vacancy.trouble.empty()) plan.notes.push_back(vacancy.trouble);
    if (!has_ranks || std::ranges::count(nodes.gone, vacancy.node) == 0) continue;
    plan.places.substitutes[vacancy.node] = vacancy.substitute;
    if (vacancy.refilled_node.empty()) continue;
    plan.has_files = fail(
        "{0} has left the allocation with the local files of an earlier job, and {1} would take "
        "its place without them; `ferry recover --gone {0}` uses a copy if one was kept, and "
        "otherwise gives them up",
        vacancy.refilled_node, vacancy.substitute);
  }
}

}  // namespace

Result<AgentOptions> describe_agents(const RunOptions& options, Launcher launcher, JobId job) {
  AgentOptions agents{launcher, FERRY_TRY(split_shell_words(options.agent_prefix)),
                      options.log_directory, options.ssh};
  if (launcher == Launcher::none && !agents.prefix.empty()) {
    return fail("--launcher none starts no agent; drop --agent-prefix, and start each under it");
  }
  if (!agents.prefix.empty())
    agents.launchers_disks = encode(FERRY_TRY(image::local::describe_disks()));
  const char* usual_ssh = std::getenv("FERRY_SSH");
  if (agents.ssh.empty())
    agents.ssh = usual_ssh != nullptr && *usual_ssh != '\0' ? usual_ssh : "ssh";
  agents.allocation = scheduler::own_allocation();
  agents.step_options = options.step_options;
  agents.step_name = step_name_of(job);
  if (launcher == Launcher::slurm)
    agents.munge_socket = scheduler::ask_for_launch(scheduler::settings())
                              .value_or(scheduler::Settings())
                              .munge_socket;
  if (!options.key_file.empty()) agents.key_file = std::filesystem::absolute(options.key_file);
  return agents;
}

Result<Plan> make_plan(RunOptions options) {
  const std::vector<RankFileEntry> rank_file = FERRY_TRY(read_rank_file(options.rank_file));
  Nodes nodes = FERRY_TRY(find_nodes_of_job(options, rank_file));
  const agent::CpuTopology own_cpus = agent::read_cpu_topology();
  const auto map = [&] {
    return rank_file.empty() ? map_onto_places(options, nodes, own_cpus)
                             : map_by_rank_file(options, nodes, rank_file);
  };
  Result<Mapping> mapped = map_beside_default_spares(options, nodes, map);
  const auto fitted = mapped ? std::nullopt : fit_to_remaining_nodes(options, nodes);
  if (fitted) {
    options = *fitted;
    mapped = map_beside_default_spares(options, nodes, map).or_else([&](const Error&) {
      return mapped;
    });
  }
  const Mapping mapping = FERRY_TRY(std::move(mapped));
  const JobId job = random_number();
  AgentOptions agents = FERRY_TRY(describe_agents(options, nodes.launcher, job));
  agents.components = nodes.components;
  Plan plan{.launcher = nodes.launcher,
            .root_key = FERRY_TRY(choose_root_key(options, nodes.launcher)),
            .agent_commands = agent_commands(agents, nodes),
            .common_cpu = options.common_cpu};
  FERRY_TRY(describe_job(options, nodes, mapping, plan.spec));
  if (nodes.launcher == Launcher::none) pass_umask_on(plan.spec);
  plan.spec.id = job;
  plan.spec.rules = rules_for(options, nodes.launcher);
  plan.spec.agents = std::move(agents);
  if (!nodes.gone.empty()) {
    const std::string spares =
        nodes.spares == 0 ? "and no spare" : fmt::format("of which {} start empty", nodes.spares);
    plan.notes.push_back(fmt::format("{} {}; this job has {} nodes, {}",
                                     nodes.places.avoided.empty() ? "the allocation no longer has"
                                                                  : "the script goes on without",
                                     compress_hostlist(nodes.gone), nodes.hosts.size(), spares));
  }
  if (fitted) {
    plan.notes.push_back(
        fmt::format("the line was written for more nodes; {} ranks start on those that are left",
                    plan.spec.rank_count()));
  }
  note_vacancies(nodes, plan);
  plan.places.is_step_on_each_node =
      options.dialect == Dialect::srun &&
      std::ranges::equal(mapping.first_nodes, std::views::iota(NodeId{0}, plan.spec.node_count()));
  if (plan.has_files) plan.has_files = check_places(options, nodes, mapping, own_cpus);
  name_former_nodes(nodes, plan.spec);
  if (!nodes.unknown.empty()) {
    plan.notes.push_back(fmt::format("--exclude names {}, which the job does not have anyway",
                                     compress_hostlist(nodes.unknown)));
  }
  bind_parts(options, rank_file, plan.spec);
  if (nodes.launcher == Launcher::stand_in) unbind_crowded_stand_ins(own_cpus, plan);
  note_differences(options, nodes, own_cpus, plan);
  return plan;
}

}  // namespace ferry::cli
