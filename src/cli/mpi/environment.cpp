#include "cli/mpi/environment.h"

#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <set>

#include "base/fd.h"
#include "base/installation.h"
#include "base/text.h"
#include "base/time.h"
#include "cli/mpi/libraries.h"
#include "cli/mpi/static_linking.h"
#include "protocol/mpi_variables.h"
#include "protocol/submitted_job.h"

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

Result<> refuse_static_mpi(const protocol::Part& part, const std::string& name) {
  const Result<std::string> contents = read_file(find_program(part, name).value_or(""));
  if (!contents || !has_mpi_linked_in(as_bytes(*contents))) return {};
  return fail(
      "{} has its MPI linked in statically, where ferry cannot reach it; link it to the "
      "shared library of Open MPI, MPICH or Intel MPI (see docs/reference/mpi.md)",
      name);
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

// A wrapper may add to LD_PRELOAD, so its former value is of no use.
void record_changes(const Variables& former, Variables& variables) {
  for (const std::string& entry : variables.assignments()) {
    const std::string name = entry.substr(0, entry.find('='));
    if (!former.find(name)) variables.prepend(protocol::added_names_variable, name);
  }
  for (const std::string& entry : former.assignments()) {
    const std::string name = entry.substr(0, entry.find('='));
    if (name != "LD_PRELOAD" && !name.starts_with("FERRY_") &&
        variables.find(name) != former.find(name))
      variables.require(protocol::former_value_prefix + name, entry.substr(name.size() + 1));
  }
}

Result<std::vector<std::string>> rank_environment(const protocol::JobSpec& spec,
                                                  const protocol::Part& part, Duration began,
                                                  bool gives_pmix_rank) {
  Variables variables(part.environment);
  // Left by a launcher that started ferry itself; MPI would try to join that launcher's job.
  for (const char* prefix : {"PMI_", "PMIX_", protocol::native_placement_variable}) {
    variables.remove_prefixed(prefix);
  }
  // The agent fills in the number. Without PMIX_NAMESPACE, no library looks for a server.
  if (gives_pmix_rank) variables.require("PMIX_RANK", "0");
  FERRY_TRY(substitute_mpich(variables));
  FERRY_TRY(preload_library(variables));
  variables.require(protocol::time_origin_variable, std::to_string(began.count()));
  if (spec.native) {
    variables.require(protocol::native_placement_variable, placement_in_runs(spec.first_nodes));
  } else {
    select_provider(variables);
  }
  set_up_open_mpi(spec, variables);
  set_up_mpich(spec, variables);
  set_up_intel_mpi(spec, variables);
  record_changes(Variables(part.environment), variables);
  return variables.assignments();
}

bool picks_a_transport(std::string_view name) {
  constexpr std::array prefixes{"OMPI_MCA_pml", "OMPI_MCA_btl", "OMPI_MCA_mtl",  "OMPI_MCA_osc",
                                "UCX_",         "FI_",          "I_MPI_FABRICS", "I_MPI_OFI_",
                                "PSM2_",        "PSM3_"};
  return std::ranges::any_of(prefixes,
                             [&](const char* prefix) { return name.starts_with(prefix); });
}

}  // namespace

Result<> set_up_environments(protocol::JobSpec& spec, bool gives_pmix_rank) {
  std::set<std::pair<std::uint32_t, std::string>> programs;
  for (const auto& program : spec.programs) programs.emplace(program.part, program.arguments[0]);
  for (const auto& [part, name] : programs) FERRY_TRY(refuse_static_mpi(spec.parts[part], name));
  const Duration began = unix_time();
  for (protocol::Part& part : spec.parts)
    part.environment = FERRY_TRY(rank_environment(spec, part, began, gives_pmix_rank));
  return {};
}

bool is_overruled(const std::string& assignment, const protocol::Part& part, bool native) {
  const std::string name = assignment.substr(0, assignment.find('='));
  if (!native && picks_a_transport(name)) return true;
  const bool is_merged = name == "LD_PRELOAD" || name == "OMPI_MCA_coll";
  return name != assignment && !is_merged && std::ranges::count(part.environment, assignment) == 0;
}

std::optional<std::string> find_program(const protocol::Part& part, const std::string& name) {
  const std::string search =
      name.find('/') != name.npos ? "." : Variables(part.environment).find("PATH").value_or("");
  for (const auto& directory : split(search, ":")) {
    auto path = std::filesystem::path(part.working_directory) / directory / name;
    std::error_code error;
    if (access(path.c_str(), X_OK) == 0 && !std::filesystem::is_directory(path, error)) return path;
  }
  return std::nullopt;
}

}  // namespace ferry::cli::mpi
