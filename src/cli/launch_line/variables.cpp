// What the launchers read from their environment.
#include "scheduler/variables.h"

#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <numeric>

#include "base/hostlist.h"
#include "base/text.h"
#include "cli/launch/launchers.h"
#include "cli/launch_line/tables.h"

namespace ferry::cli {
namespace {

using scheduler::variable;

// sbatch and salloc set these too. Their own numbers count the spares, and are the default anyway.
void add_changed_counts(std::vector<std::string>& words) {
  const auto add = [&](const char* option, std::array<const char*, 2> names, std::size_t usual) {
    for (const char* name : names) {
      const std::string value = variable(name);
      if (value.empty() || value == std::to_string(usual)) continue;
      words.push_back(fmt::format("{}={}", option, value));
    }
  };
  const auto tasks = scheduler::expand_counts(variable("SLURM_TASKS_PER_NODE"))
                         .value_or(std::vector<std::uint32_t>());
  const auto nodes = expand_hostlist(variable("SLURM_JOB_NODELIST"));
  add("--ntasks", {"SLURM_NPROCS", "SLURM_NTASKS"}, std::reduce(tasks.begin(), tasks.end()));
  add("--nodes", {"SLURM_NNODES", "SLURM_JOB_NUM_NODES"}, nodes ? nodes->size() : 0);
}

constexpr const char* is_not_read = "ferry does not read such variables";

bool follows_open_mpi(const LaunchLine& line) {
  return line.job.dialect == Dialect::open_mpi_4 || line.job.dialect == Dialect::open_mpi_5;
}

// Those that decide where and how mpirun starts ranks.
void note_unread_parameters(LaunchLine& line) {
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    const std::string name(text.substr(0, text.find('=')));
    if (!name.starts_with("OMPI_MCA_") && !name.starts_with("PRTE_MCA_")) continue;
    const std::string parameter = name.substr(sizeof "OMPI_MCA");
    const bool matters = parameter.starts_with("rmaps") || parameter.starts_with("hwloc") ||
                         parameter.ends_with("sh_args") || parameter.ends_with("default_dash_host");
    if (matters && !is_launcher_parameter(parameter) && !text.ends_with('='))
      line.ignored[is_not_read].insert(name);
  }
}

bool can_run(std::string_view command) {
  const std::vector<std::string_view> words = split(command, " ");
  if (words.empty()) return false;
  const std::string directories = words[0].find('/') == command.npos ? variable("PATH") : ".";
  return std::ranges::any_of(split(directories, ":"), [&](const std::filesystem::path& directory) {
    return access((directory / words[0]).c_str(), X_OK) == 0;
  });
}

}  // namespace

std::string first_remote_shell(std::string_view list) {
  for (const std::string_view shell : split(list, ":")) {
    if (can_run(shell)) return std::string(shell);
  }
  return std::string(list.substr(0, list.find(':')));
}

void read_remote_shell_variable(LaunchLine& line) {
  if (!follows_open_mpi(line) || !variable("FERRY_SSH").empty()) return;
  for (const char* name :
       {"PRTE_MCA_plm_ssh_agent", "PRTE_MCA_plm_rsh_agent", "OMPI_MCA_plm_ssh_agent",
        "OMPI_MCA_plm_rsh_agent", "OMPI_MCA_orte_rsh_agent"}) {
    const std::string shell = first_remote_shell(variable(name));
    if (shell.empty() || !line.job.ssh.empty()) continue;
    if (is_ssh(shell) || can_run(shell)) {
      line.job.ssh = shell;
    } else {
      line.ignored["there is no such remote shell"].insert(name);
    }
  }
}

std::vector<std::string> srun_defaults() {
  constexpr std::array<std::pair<const char*, const char*>, 12> variables{
      {{"SRUN_CPUS_PER_TASK", "--cpus-per-task"},
       {"SLURM_CPU_BIND", "--cpu-bind"},
       {"SLURM_DISTRIBUTION", "--distribution"},
       {"SLURM_HINT", "--hint"},
       {"SLURM_KILL_BAD_EXIT", "--kill-on-bad-exit"},
       {"SLURM_THREADS_PER_CORE", "--threads-per-core"},
       {"SLURM_NTASKS_PER_CORE", "--ntasks-per-core"},
       {"SLURM_OPEN_MODE", "--open-mode"},
       {"SLURM_EXPORT_ENV", "--export"},
       {"SRUN_EXPORT_ENV", "--export"},
       {"SLURM_REMOTE_CWD", "--chdir"},
       {"SLURM_WORKING_DIR", "--chdir"}}};
  std::vector<std::string> words;
  // Since Slurm 23.11, this is how sbatch's --cpus-per-task reaches srun.
  const std::string resources = variable("SLURM_TRES_PER_TASK");
  for (const std::string_view entry : split(resources, ",")) {
    if (entry.starts_with("cpu=") || entry.starts_with("cpu:")) {
      words.push_back(fmt::format("--cpus-per-task={}", entry.substr(sizeof "cpu")));
    }
  }
  for (const auto& [name, option] : variables) {
    const std::string value = variable(name);
    if (value.empty()) continue;
    words.push_back(fmt::format("{}={}", option, value));
    if (words.back() == "--distribution=plane")
      words.back() += "=" + variable("SLURM_DIST_PLANESIZE");
  }
  for (const auto& [name, option] : {std::pair("SLURM_LABELIO", "--label"),
                                     {"SLURM_OVERCOMMIT", "--overcommit"},
                                     {"SLURM_OVERLAP", "--overlap"},
                                     {"SLURM_UNBUFFEREDIO", "--unbuffered"}}) {
    if (const std::string value = variable(name); !value.empty() && value != "0")
      words.emplace_back(option);
  }
  add_changed_counts(words);
  return words;
}

Result<> read_timeout_variable(LaunchLine& line) {
  const auto has = [&](std::string_view option) {
    return std::ranges::any_of(line.own_words, [&](std::string_view word) {
      return word.substr(0, word.find('=')) == option;
    });
  };
  const bool is_intels = line.job.is_intel && !variable("I_MPI_JOB_TIMEOUT").empty();
  const char* name = is_intels ? "I_MPI_JOB_TIMEOUT" : "MPIEXEC_TIMEOUT";
  const std::string value = variable(name);
  if (value.empty() || has("--timeout")) return {};
  const auto seconds = parse_number<std::int64_t>(value);
  if (!seconds) return fail("{} is '{}'; write a number of seconds, or unset it", name, value);
  if (*seconds <= 0) return {};
  if (has("--detach")) {
    line.ignored["no launcher stays to keep the time"].insert(name);
  } else {
    line.own_words.insert(line.own_words.end(), {"--timeout", value});
  }
  return {};
}

void note_unread_variables(LaunchLine& line) {
  using Names = std::vector<const char*>;
  static const Names of_srun{"SLURM_STDINMODE", "SLURM_STDOUTMODE",  "SLURM_STDERRMODE",
                             "SLURM_HOSTFILE",  "SLURM_TASK_PROLOG", "SLURM_TASK_EPILOG",
                             "SLURM_MEM_BIND",  "SLURM_BCAST",       "SLURM_WAIT",
                             "SLURM_UMASK",     "SRUN_CONTAINER"};
  static const Names of_hydra{
      "HYDRA_BINDING",        "HYDRA_MAPPING",   "HYDRA_MEMBIND",          "HYDRA_ENV",
      "HYDRA_LAUNCHER_EXEC",  "I_MPI_HYDRA_ENV", "MPIEXEC_PREFIX_DEFAULT", "MPIEXEC_PREFIX_STDOUT",
      "MPIEXEC_PREFIX_STDERR"};
  static const Names of_open_mpi{"OMPI_MCA_orte_output_filename", "OMPI_MCA_orte_timestamp_output",
                                 "OMPI_MCA_orte_xml_output", "OMPI_MCA_orte_rankfile"};
  const Dialect dialect = line.job.dialect;
  const Names& of_mpirun = dialect == Dialect::hydra ? of_hydra : of_open_mpi;
  for (const char* name : dialect == Dialect::srun ? of_srun : of_mpirun) {
    if (!variable(name).empty()) line.ignored[is_not_read].insert(name);
  }
  if (follows_open_mpi(line)) note_unread_parameters(line);
}

}  // namespace ferry::cli
