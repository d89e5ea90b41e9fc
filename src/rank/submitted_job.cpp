#include "rank/submitted_job.h"

#include <fmt/ranges.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <utility>

#include "base/restart.h"
#include "base/scratch_variable.h"
#include "base/text.h"
#include "image/keeper/owner_requests.h"
#include "protocol/mpi_variables.h"
#include "protocol/submitted_job.h"

namespace ferry::rank {
namespace {

// A rank's mounts alone do not tell, since a container hides them. Nor does the id alone, which a
// wrapper may set.
bool is_in_other_job() {
  const char* const own_job = std::getenv(protocol::batch_job_variable);
  if (own_job == nullptr) return false;
  const auto is_new = [&](const char* name) {
    const char* const id = std::getenv(name);
    return id != nullptr &&
           std::strstr(own_job, fmt::format(":{}={}:", name, id).c_str()) == nullptr;
  };
  return syscall(SYS_access, image::keeper::process_service_path, F_OK) != 0 &&
         std::ranges::any_of(protocol::batch_job_names, is_new);
}

// ferry sets neither PMIX_NAMESPACE nor PMI_JOBID. A launcher that has done so has set the others.
bool is_of_new_launcher(std::string_view name) {
  if (name == protocol::pmix_server_variable) return false;
  return (name.starts_with("PMIX_") && std::getenv("PMIX_NAMESPACE") != nullptr) ||
         (name.starts_with("PMI_") && std::getenv("PMI_JOBID") != nullptr);
}

void add_other_preloads(std::vector<std::string>& environment) {
  std::vector<std::string_view> libraries = split(std::getenv("LD_PRELOAD") ?: "", ": ");
  std::erase_if(libraries, [](std::string_view path) { return path.ends_with("/libferry.so"); });
  if (!libraries.empty())
    environment.push_back(fmt::format("LD_PRELOAD={}", fmt::join(libraries, ":")));
}

}  // namespace

[[gnu::constructor]] void leave_submitted_job() {
  static bool has_looked = false;
  if (std::exchange(has_looked, true) || !is_in_other_job()) return;
  auto dropped = split(std::getenv(protocol::added_names_variable) ?: "", ":");
  dropped.insert(dropped.end(), {protocol::added_names_variable, protocol::batch_job_variable,
                                 scratch_variable, "LD_PRELOAD"});
  const std::string prefix = protocol::former_value_prefix;
  std::vector<std::string> environment;
  for (const std::string& entry : own_environment()) {
    const std::string name = entry.substr(0, entry.find('='));
    if (name.starts_with(prefix) && is_of_new_launcher(name.substr(prefix.size()))) continue;
    if (is_of_new_launcher(name) ||
        (std::ranges::count(dropped, name) == 0 && std::getenv((prefix + name).c_str()) == nullptr))
      environment.push_back(entry.substr(entry.starts_with(prefix) ? prefix.size() : 0));
  }
  add_other_preloads(environment);
  restart_with(environment);
}

}  // namespace ferry::rank
