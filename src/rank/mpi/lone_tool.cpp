#include "rank/mpi/lone_tool.h"

#include <algorithm>
#include <array>
#include <cstdlib>
#include <string>

#include "base/restart.h"
#include "base/text.h"
#include "protocol/mpi_variables.h"
#include "protocol/rank_messages.h"
#include "protocol/submitted_job.h"
#include "rank/endpoint.h"
#include "rank/mpi/absent_calls.h"
#include "rank/pmi/start_up.h"

namespace ferry::rank::mpi {
namespace {

bool lacks(const char* variable) {
  return std::getenv(variable) == nullptr;
}

bool has_ferry_added(std::string_view name) {
  return std::ranges::count(split(std::getenv(protocol::added_names_variable) ?: "", ":"), name) >
         0;
}

bool lacks_pmix_variables() {
  return lacks(protocol::pmix_server_variable) ||
         (has_ferry_added("PMIX_RANK") && lacks("PMIX_RANK"));
}

// A wrapper may hide only the rank, from a library that would act on it.
bool lacks_open_mpis_variables() {
  return lacks("OMPI_COMM_WORLD_RANK") && lacks("OMPI_COMM_WORLD_SIZE");
}

// These are the variables by which each library finds its own launcher. With only some of them,
// Open MPI fails under mpirun, or joins its job, and nothing tells a tool from a rank.
bool has_lost_its_launcher(std::string_view version) {
  if (!version.starts_with("Open MPI")) return lacks("PMI_FD");
  if (version.starts_with("Open MPI v4.") ? lacks_open_mpis_variables()
                                          : lacks(protocol::pmix_server_variable))
    return true;
  if (!lacks_pmix_variables() && !lacks_open_mpis_variables()) return false;
  if (Endpoint::instance().size() == 1) return lacks_pmix_variables();
  if (lacks_pmix_variables()) {
    pmi::refuse(
        "a program has started MPI without PMIX_RANK, but with others of its launcher's variables; "
        "remove all of OMPI_* and PMIX_* to run it alone, or keep all (see docs/reference/mpi.md)");
  }
  pmi::refuse(
      "a program has started MPI without the variables OMPI_*, but with PMIX_*; remove both to run "
      "it alone, or keep both (see docs/reference/mpi.md)");
}

bool is_setting_of_mpi(std::string_view name) {
  constexpr std::array prefixes{"OMPI_", "PMI_",   "PMIX_", "MPI_",
                                "MPIR_", "I_MPI_", "FI_",   "FLUX_"};
  return std::ranges::any_of(prefixes, [&](const char* each) { return name.starts_with(each); });
}

// The former variables of PMI lead to the launcher that has started ferry itself.
void undo_setting(const std::string& name) {
  const char* const former = std::getenv((protocol::former_value_prefix + name).c_str());
  if (former != nullptr && !name.starts_with("PMI")) {
    setenv(name.c_str(), former, 1);
  } else if (former != nullptr || has_ferry_added(name)) {
    unsetenv(name.c_str());
  }
}

void undo_settings() {
  for (const std::string& entry : own_environment()) {
    if (is_setting_of_mpi(entry)) undo_setting(entry.substr(0, entry.find('=')));
  }
  // A rank sets this as it starts Open MPI 5.
  unsetenv("OMPI_MCA_pml_ob1_allocator");
  // Open MPI 4 would start a daemon, whose PMIx calls would reach this library's.
  setenv("OMPI_MCA_ess_singleton_isolated", "1", 0);
}

// Behind `env -i` ferry's own variables are gone too, which stops the job elsewhere.
bool decide(std::string_view version) {
  if (lacks(protocol::rank_variable) || !has_lost_its_launcher(version)) return false;
  undo_settings();
  withdraw_mpi_wrappers();
  return true;
}

}  // namespace

bool runs_alone(std::string_view version) {
  static const bool is_alone = decide(version);
  return is_alone;
}

}  // namespace ferry::rank::mpi
