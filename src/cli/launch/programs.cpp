#include "cli/launch/programs.h"

#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <set>
#include <span>

#include "base/codec.h"
#include "base/fd.h"
#include "base/hostlist.h"
#include "cli/launch/multi_prog.h"
#include "cli/launch/resource_limits.h"
#include "cli/mpi/environment.h"
#include "cli/mpi/variables.h"
#include "scheduler/node_variables.h"
#include "scheduler/variables.h"

namespace ferry::cli {
namespace {

// Every agent keeps the spec, and each offer carries it.
constexpr std::size_t spec_bytes_max = 14 * mebibyte;

// A part's list adds to the job's, but its empty one passes nothing.
bool is_inherited(std::string_view entry, const RunOptions& options, const PartOptions& part) {
  if (part.inherits_all || (!part.inherited && !options.inherited)) return true;
  if (entry.starts_with("SLURM") || entry.starts_with("FERRY_")) return true;
  if (part.inherited && part.inherited->empty()) return false;
  const auto is_in = [&](const std::optional<std::vector<std::string>>& names) {
    return names && std::ranges::count(*names, entry.substr(0, entry.find('='))) > 0;
  };
  return is_in(part.inherited) || is_in(options.inherited);
}

// What srun tells all tasks about their step.
void describe_step(const protocol::JobSpec& spec, const PartOptions& part,
                   mpi::Variables& variables) {
  std::map<NodeId, std::uint32_t> tasks_on;
  for (const NodeId node : spec.first_nodes) ++tasks_on[node];
  std::vector<std::string> names;
  std::vector<std::uint32_t> tasks;
  for (const auto& [node, count] : tasks_on) {
    names.push_back(spec.nodes[node].name);
    tasks.push_back(count);
  }
  const auto set = [&](std::initializer_list<const char*> aliases, const std::string& value) {
    for (const char* name : aliases) variables.require(name, value);
  };
  set({"SLURM_NTASKS", "SLURM_STEP_NUM_TASKS"}, std::to_string(spec.rank_count()));
  set({"SLURM_NNODES", "SLURM_STEP_NUM_NODES"}, std::to_string(names.size()));
  set({"SLURM_TASKS_PER_NODE", "SLURM_STEP_TASKS_PER_NODE"}, scheduler::compress_counts(tasks));
  set({"SLURM_STEP_NODELIST"}, compress_hostlist(names));
  if (const auto cpus = part.mapping.binding.units_per_rank) {
    set({"SLURM_CPUS_PER_TASK"}, std::to_string(*cpus));
  }
}

// What mpirun tells all ranks about the line's parts. It does give 0 as the first rank of each.
std::vector<std::string> describe_contexts(const RunOptions& options, const Mapping& mapping) {
  if (options.dialect != Dialect::open_mpi_4 && options.dialect != Dialect::open_mpi_5) return {};
  const std::size_t parts = mapping.part_sizes.size();
  return {fmt::format("OMPI_NUM_APP_CTX={}", parts),
          fmt::format("OMPI_APP_CTX_NUM_PROCS={}", fmt::join(mapping.part_sizes, " ")),
          fmt::format("OMPI_FIRST_RANKS={}", fmt::join(std::vector(parts, 0), " "))};
}

// Hydra sends all its variables to the nodes, where they replace the node's own. Open MPI sends
// those of -x, and starts the ranks of its own node itself.
void name_fixed_variables(const RunOptions& options, const PartOptions& part,
                          mpi::Variables& variables) {
  std::string names = options.dialect == Dialect::hydra ? scheduler::all_names : "";
  if (options.dialect != Dialect::srun) names += "=" + scheduler::all_names_on_this_node();
  for (const auto* exports : {&options.exports, &part.exports}) {
    for (const std::string& entry : *exports) names += "=" + entry.substr(0, entry.find('='));
  }
  if (!names.empty()) variables.require(scheduler::fixed_names_variable, names);
}

Result<protocol::Part> describe_part(const RunOptions& options, const PartOptions& part,
                                     const protocol::JobSpec& spec,
                                     std::span<const std::string> contexts) {
  std::vector<std::string> assignments;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    if (is_inherited(*entry, options, part)) assignments.emplace_back(*entry);
  }
  assignments.insert(assignments.end(), contexts.begin(), contexts.end());
  // "-x NAME" asks for what happens anyway, and falls out for having no '='.
  assignments.insert(assignments.end(), options.exports.begin(), options.exports.end());
  assignments.insert(assignments.end(), part.exports.begin(), part.exports.end());
  mpi::Variables variables(assignments);
  if (options.dialect == Dialect::srun) describe_step(spec, part, variables);
  // As under Hydra, so that a Fortran program's log is whole when the job is stopped.
  if (options.dialect == Dialect::hydra) variables.suggest("GFORTRAN_UNBUFFERED_PRECONNECTED", "y");
  if (variables.find("SLURM_JOB_ID")) name_fixed_variables(options, part, variables);

  std::error_code error;
  std::filesystem::path directory = std::filesystem::current_path(error);
  if (error) return fail("the working directory is gone: {}", error.message());
  if (!part.working_directory.empty()) {
    directory /= part.working_directory;
    variables.require("PWD", directory);
  }
  protocol::Part described{variables.assignments(), directory};
  if (options.dialect == Dialect::open_mpi_4) {
    described.limits = FERRY_TRY(
        parse_resource_limits(variables.find("OMPI_MCA_opal_set_max_sys_limits").value_or("")));
  }
  return described;
}

// The launchers search their own path if the ranks get none, and then the working directory.
void add_directory(const protocol::Part& part, std::string& name) {
  if (mpi::find_program(part, name)) return;
  const char* own_path = std::getenv("PATH");
  if (own_path != nullptr && !mpi::Variables(part.environment).find("PATH")) {
    const protocol::Part own{{std::string("PATH=") + own_path}, part.working_directory};
    name = mpi::find_program(own, name).value_or(name);
  }
  if (name.find('/') == name.npos && mpi::find_program(part, "./" + name)) name.insert(0, "./");
}

void add_program(protocol::JobSpec& spec, protocol::Program program, std::uint32_t ranks) {
  spec.rank_programs.insert(spec.rank_programs.end(), ranks, spec.programs.size());
  std::string& name = program.arguments.front();
  if (name.find('/') == name.npos) add_directory(spec.parts[program.part], name);
  spec.programs.push_back(std::move(program));
}

// `first` has the numbers of the part and of its first application, and the file's name.
Result<std::uint32_t> add_multi_prog(protocol::JobSpec& spec, const protocol::Program& first,
                                     std::string_view text, std::uint32_t ranks) {
  const std::string& file = first.arguments.front();
  const auto tasks = parse_multi_prog(text, ranks);
  if (!tasks) return fail("bad --multi-prog file {}: {}", file, tasks.error().message);
  std::uint32_t lines = 0;
  for (auto run = tasks->begin(); run != tasks->end();) {
    const auto end =
        std::find_if(run, tasks->end(), [&](const auto& task) { return task != *run; });
    protocol::Program program{run->arguments, first.part, first.application + run->line};
    program.arguments.insert(program.arguments.end(), first.arguments.begin() + 1,
                             first.arguments.end());
    add_program(spec, std::move(program), end - run);
    lines = std::max(lines, run->line + 1);
    run = end;
  }
  return lines;
}

// Intel's proxy on each node stays in a part's directory until a part on that node gives another.
Result<> inherit_directory(PartOptions& part, std::span<const NodeId> nodes,
                           std::map<NodeId, std::string>& last_on) {
  if (part.working_directory.empty()) {
    std::set<std::string> found;
    for (const NodeId node : nodes) found.insert(last_on[node]);
    if (found.size() > 1) {
      return fail(
          "under Intel's rules the ranks of {} would start in different directories, since an "
          "earlier part's -wdir holds only on that part's nodes; give this part a -wdir",
          part.command.front());
    }
    if (!found.empty()) part.working_directory = *found.begin();
  }
  std::error_code unknown;
  const bool is_present = std::filesystem::equivalent(part.working_directory, ".", unknown);
  for (const NodeId node : nodes) last_on[node] = is_present ? "" : part.working_directory;
  return {};
}

}  // namespace

Result<> describe_programs(const RunOptions& options, const Mapping& mapping,
                           protocol::JobSpec& spec) {
  const std::vector<std::string> contexts = describe_contexts(options, mapping);
  std::uint32_t applications = 0;
  std::map<NodeId, std::string> last_directories;
  for (std::uint32_t index = 0; index < options.parts.size(); ++index) {
    PartOptions part = options.parts[index];
    if (options.is_intel) {
      const auto nodes = std::span(mapping.first_nodes)
                             .subspan(spec.rank_programs.size(), mapping.part_sizes[index]);
      FERRY_TRY(inherit_directory(part, nodes, last_directories));
    }
    spec.parts.push_back(FERRY_TRY(describe_part(options, part, spec, contexts)));
    const protocol::Program program{part.command, index, applications};
    if (part.is_multi_prog) {
      applications +=
          FERRY_TRY(add_multi_prog(spec, program, part.multi_prog_text, mapping.part_sizes[index]));
    } else {
      add_program(spec, program, mapping.part_sizes[index]);
      ++applications;
    }
  }
  return {};
}

Result<> share_equal_parts(protocol::JobSpec& spec) {
  std::map<std::string, std::uint32_t> known;
  std::vector<std::uint32_t> numbers;
  for (protocol::Part& part : std::exchange(spec.parts, {})) {
    const auto [entry, is_new] = known.emplace(as_text(encode(part)), spec.parts.size());
    numbers.push_back(entry->second);
    if (is_new) spec.parts.push_back(std::move(part));
  }
  for (protocol::Program& program : spec.programs) program.part = numbers[program.part];
  const std::size_t bytes = encode(spec).size();
  if (bytes <= spec_bytes_max) return {};
  return fail(
      "the job's arguments and its {} different environments take {} bytes, of {} at most; set "
      "what differs in a wrapper, from $FERRY_APPNUM or $FERRY_RANK",
      spec.parts.size(), bytes, spec_bytes_max);
}

}  // namespace ferry::cli
