#include "cli/script/script_environment.h"

#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "agent/contact.h"
#include "base/installation.h"
#include "base/text.h"
#include "cli/script/hook/names.h"
#include "scheduler/allocation.h"
#include "scheduler/split.h"
#include "scheduler/submission.h"
#include "scheduler/variables.h"

namespace ferry::cli {
namespace {

using scheduler::variable;

// packaging/script has the files that read these.
constexpr const char* former_prolog_variable = "FERRY_SRUN_PROLOG";
constexpr const char* signal_variable = "FERRY_SBATCH_SIGNAL";

void set_or_unset(const char* name, const std::string& value) {
  value.empty() ? unsetenv(name) : setenv(name, value.c_str(), 1);
}

// The hook runs what it has replaced.
void insert_hook(const char* name, const std::string& file, const char* former_name,
                 const std::string& former) {
  if (!former.ends_with("/lib/ferry/" + file)) set_or_unset(former_name, former);
  setenv(name, installed_file(file).c_str(), 1);
}

// The variable overrides the site's own program, so it is set only if that is known.
void insert_step_hook() {
  std::string former = variable(scheduler::step_prolog_variable);
  if (former.empty()) {
    const Result<scheduler::SiteFacts> site = scheduler::facts_of_site();
    if (!site) return;
    former = site->step_prolog;
  }
  insert_hook(scheduler::step_prolog_variable, "script/srun-prolog", former_prolog_variable,
              former == "none" ? "" : former);
}

// The loader takes a space or a colon for the end of a path.
void insert_program_hook() {
  const std::string library = installed_file(hook_library);
  const std::string others = variable("LD_PRELOAD");
  if (library.find_first_of(": ") != library.npos) return;
  setenv("LD_PRELOAD", (others.empty() ? library : others + ":" + library).c_str(), 1);
  // The library says the same, but a program's own defaults hide that.
  const std::string any_order = "verify_asan_link_order=0";
  if (const std::string options = variable("ASAN_OPTIONS"); !options.starts_with(any_order))
    setenv("ASAN_OPTIONS", (options.empty() ? any_order : any_order + ":" + options).c_str(), 1);
}

}  // namespace

void remove_program_hook() {
  const std::string list = variable("LD_PRELOAD");
  std::vector<std::string_view> libraries = split(list, ": ");
  if (std::erase_if(libraries, [](auto path) { return path.ends_with(hook_library); }) > 0)
    set_or_unset("LD_PRELOAD", fmt::to_string(fmt::join(libraries, ":")));
}

void set_variables_of_script(const std::string& signal) {
  const std::string stand_ins = installed_search_path("launchers");
  insert_step_hook();
  insert_program_hook();
  insert_hook("BASH_ENV", "script/bash-env", "FERRY_BASH_ENV", variable("BASH_ENV"));
  setenv(stand_ins_variable, stand_ins.c_str(), 1);
  set_or_unset(signal_variable, signal);
  setenv("FERRY_HOME", agent::ferry_home().c_str(), 1);  // the script may change $HOME
  if (!variable("PATH").starts_with(stand_ins + ":"))
    setenv("PATH", (stand_ins + ":" + variable("PATH")).c_str(), 1);
}

bool is_script_of_ferry_sbatch() {
  return scheduler::in_allocation() && !variable(stand_ins_variable).empty();
}

std::string signal_of_submission() {
  return variable(signal_variable);
}

void remove_step_hook() {
  if (variable(scheduler::step_prolog_variable).ends_with("/lib/ferry/script/srun-prolog"))
    set_or_unset(scheduler::step_prolog_variable, variable(former_prolog_variable));
}

std::set<std::string> find_other_launchers() {
  const std::string path = variable("PATH");
  const std::vector<std::string_view> directories = split(path, ":");
  std::set<std::string> names;
  for (const char* name : {"mpirun", "mpiexec", "mpiexec.hydra", "srun"}) {
    const auto has = [](const std::filesystem::path& directory, const char* file) {
      return access((directory / file).c_str(), X_OK) == 0;
    };
    const auto first =
        std::ranges::find_if(directories, [&](auto each) { return has(each, name); });
    if (first != directories.end() && !has(*first, "ferry-launcher")) names.insert(name);
  }
  return names;
}

}  // namespace ferry::cli
