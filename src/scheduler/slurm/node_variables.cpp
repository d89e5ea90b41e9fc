#include "scheduler/node_variables.h"

#include <unistd.h>

#include <algorithm>
#include <set>

#include "base/restart.h"
#include "base/text.h"
#include "image/local/unused_disks.h"
#include "scheduler/variables.h"

namespace ferry::scheduler {
namespace {

constexpr const char* digests_variable = "FERRY_SRUN_VARIABLES";

// Slurm sets these for the agents' step, which has other nodes and tasks than the ranks have.
constexpr std::string_view prefixes_of_step =
    "PWD= _= SRUN_ SLURM_CPU_ SLURM_CPUS_PER_ SLURM_DIST SLURM_EXPORT_ENV= SLURM_HET_ "
    "SLURM_JOB_CPUS_ SLURM_JOB_NAME= SLURM_JOB_NODELIST SLURM_JOB_NUM_NODES SLURM_MEM_ SLURM_MPI_ "
    "SLURM_NNODES SLURM_NODELIST SLURM_NPROCS SLURM_NTASKS SLURM_OVER SLURM_SRUN_ "
    "SLURM_STEP_LAUNCHER_ SLURM_STEP_N SLURM_STEP_TASKS_ SLURM_TASK_PID= SLURM_TASKS_ SLURM_TRES_";

// The launcher has made these fit for ferry, and alike on all nodes.
constexpr std::string_view prefixes_of_launcher =
    "FERRY_ FI_PROVIDER FLUX_ GLIBC_TUNABLES= I_MPI_ LD_AUDIT= LD_PRELOAD= MPIR_CVAR_ OMPI_ PMI_ "
    "PMIX_";

bool is_for_ranks(std::string_view entry) {
  static const auto of_step = split(prefixes_of_step, " ");
  static const auto of_launcher = split(prefixes_of_launcher, " ");
  const auto begins = [&](std::string_view prefix) { return entry.starts_with(prefix); };
  return std::ranges::none_of(of_step, begins) && std::ranges::none_of(of_launcher, begins);
}

std::string name_in(std::string_view entry) {
  return std::string(entry.substr(0, entry.find('=')));
}

std::string digest_of(std::string_view text) {
  return fmt::format("{:x}", std::hash<std::string_view>()(text) >> 16);
}

std::set<std::string> words_of(std::string_view text, const char* separators) {
  std::set<std::string> words;
  for (const std::string_view word : split(text, separators)) words.emplace(word);
  return words;
}

std::set<std::string> take_words(std::vector<std::string>& environment, const char* name) {
  const auto entry = std::ranges::find(environment, std::string(name), name_in);
  if (entry == environment.end()) return {};
  std::set<std::string> names = words_of(*entry, "=");
  environment.erase(entry);
  return names;
}

// Only where it is a whole word, so that n1 is not found in n10.
std::string with_other_node(std::string path, const std::string& own, std::string_view other) {
  for (std::size_t at = path.find(own); at != path.npos; at = path.find(own, at + 1)) {
    if (std::isalnum(path[at - 1]) != 0 || std::isalnum(path[at + own.size()]) != 0) continue;
    path.replace(at, own.size(), other);
    at += other.size() - 1;
  }
  return path;
}

// `former` has the words of former_nodes_variable.
std::string in_former_nodes_directory(const std::string& name, const std::string& value,
                                      const std::set<std::string>& former) {
  const std::string own = variable("SLURMD_NODENAME");
  for (const std::string_view pair : former) {
    if (!value.starts_with('/') || !pair.starts_with(own + ':')) continue;
    const std::string path = with_other_node(value, own, pair.substr(own.size() + 1));
    const auto is_there = [path] { return access((path + "/.").c_str(), W_OK) == 0; };
    if (path != value && image::local::works_in_time(is_there))
      return fmt::format("{}={}", name, path);
  }
  return name + '=' + value;
}

}  // namespace

std::string all_names_on_this_node() {
  return "*@" + variable("SLURMD_NODENAME");
}

std::string describe_own_variables() {
  std::string text = fmt::format("{}=", digests_variable);
  for (const std::string& entry : own_environment()) text += digest_of(entry) + ",";
  return text;
}

std::vector<std::string> with_variables_of_node(std::vector<std::string> environment,
                                                bool is_in_container) {
  std::set<std::string> fixed = take_words(environment, fixed_names_variable);
  const std::set<std::string> former = take_words(environment, former_nodes_variable);
  static const std::set<std::string> of_srun = words_of(variable(digests_variable), ",");
  if (of_srun.empty()) return environment;
  if (is_in_container) fixed.insert({"PATH", "LD_LIBRARY_PATH"});
  const bool all_stay = fixed.contains(all_names) || fixed.contains(all_names_on_this_node());
  std::vector<std::string> result;
  std::set<std::string> names;
  for (const std::string& entry : environment) {
    const std::string& name = *names.insert(name_in(entry)).first;
    const char* const here = std::getenv(name.c_str());
    // The step's command has unset some of Slurm's.
    const bool stays = all_stay || fixed.contains(name) || !is_for_ranks(entry) ||
                       !of_srun.contains(digest_of(entry)) ||
                       (here == nullptr && (is_in_container || name.starts_with("SLURM_")));
    if (stays) {
      result.push_back(entry);
    } else if (here != nullptr) {
      result.push_back(in_former_nodes_directory(name, here, former));
    }
  }
  for (const std::string& entry : own_environment()) {
    if (!names.contains(name_in(entry)) && !of_srun.contains(digest_of(entry)) &&
        is_for_ranks(entry))
      result.push_back(
          in_former_nodes_directory(name_in(entry), entry.substr(entry.find('=') + 1), former));
  }
  return result;
}

}  // namespace ferry::scheduler
