#include "cli/mpi/environment.h"

#include <algorithm>
#include <filesystem>

#include "base/installation.h"
#include "cli/mpi/libraries.h"
#include "protocol/mpi_variables.h"

namespace ferry::cli::mpi {
namespace {

std::string placement_in_runs(const std::vector<NodeId>& nodes) {
  std::string text;
  for (auto run = nodes.begin(); run != nodes.end();) {
    const auto end = std::find_if(run, nodes.end(), [&](NodeId node) { return node != *run; });
    text += fmt::format("{}{}*{}", text.empty() ? "" : ",", *run, end - run);
    run = end;
  }
  return text;
}

Result<> preload_library(Variables& variables) {
  const std::string library = installed_file("libferry.so");
  if (library.find_first_of(": ") != std::string::npos) {
    return fail("{} cannot be preloaded: install ferry in a path without spaces or colons",
                library);
  }
  variables.prepend("LD_PRELOAD", library);
  return {};
}

void select_provider(Variables& variables) {
  const std::filesystem::path provider = installed_file("libferry-fi.so");
  variables.require("FI_PROVIDER_PATH", provider.parent_path());
  variables.require("FI_PROVIDER", protocol::provider_name);
}

}  // namespace

Result<std::vector<std::string>> rank_environment(const protocol::JobSpec& spec) {
  Variables variables(spec.program.environment);
  // Left by a launcher that started ferry itself; MPI would try to join that launcher's job.
  for (const char* prefix : {"PMI_", "PMIX_", protocol::native_placement_variable}) {
    variables.remove_prefixed(prefix);
  }
  FERRY_TRY(preload_library(variables));
  if (spec.native) {
    variables.require(protocol::native_placement_variable, placement_in_runs(spec.first_nodes));
  } else {
    select_provider(variables);
  }
  set_up_open_mpi(spec, variables);
  return variables.assignments();
}

}  // namespace ferry::cli::mpi
