// Open MPI. The settings are those of series 4; libferry.so amends a few when it finds series 5.
#include <fmt/format.h>
#include <sched.h>

#include <algorithm>

#include "base/installation.h"
#include "base/text.h"
#include "cli/mpi/libraries.h"
#include "protocol/mpi_variables.h"

namespace ferry::cli::mpi {
namespace {

// Open MPI takes its identity from any PMI library that Flux's variables name.
void use_ferry_as_launcher(const protocol::JobSpec& spec, Variables& variables) {
  // Open MPI keeps 32 bits of it, with bit 15 clear, and names files after it.
  variables.require(protocol::job_number_variable, std::to_string(spec.id & 0x7fff'7fff));
  variables.require("FLUX_PMI_LIBRARY_PATH", installed_file("libferry.so"));
  variables.require("OMPI_MCA_pmix", "flux");
  variables.require(protocol::pmix_server_variable, "1");
  variables.remove_prefixed("OMPI_MCA_hwloc_base_binding_policy");  // or ranks would bind again
}

// Left to itself it would load components that talk to the network behind ferry's back. So would it
// with a list of those to leave out, such as the usual "^hcoll".
void choose_collectives(Variables& variables) {
  const std::string asked = variables.find("OMPI_MCA_coll").value_or("^");
  if (!asked.starts_with('^')) return;
  std::vector<std::string_view> components{"basic", "tuned", "libnbc", "self", "inter"};
  for (const std::string_view unwanted : split(asked, "^,")) std::erase(components, unwanted);
  variables.require("OMPI_MCA_coll", fmt::to_string(fmt::join(components, ",")));
}

void use_ferry_as_network(Variables& variables) {
  variables.require("OMPI_MCA_pml", protocol::provider_name);
  variables.require("OMPI_MCA_osc", protocol::provider_name);
  variables.require("OMPI_MCA_btl", "self");
  choose_collectives(variables);
}

void keep_nothing_of_the_node(Variables& variables) {
  // Vector reductions are chosen by the first CPU, and some give other results than the plain ones.
  variables.require("OMPI_MCA_op", "^avx");
  variables.require("OMPI_MCA_shmem", "mmap");
  variables.require("OMPI_MCA_memory", "^patcher");
  variables.require("OMPI_MCA_orte_create_session_dirs", "0");
  variables.suggest("OMPI_MCA_sharedfp", "^sm");
  // treematch would reorder ranks by their hardware, and warns of each pair for which it cannot.
  variables.suggest("OMPI_MCA_topo", "^treematch");
}

// Gives stand-in nodes the settings that mpirun would choose on one machine.
void describe_one_machine(const protocol::JobSpec& spec, Variables& variables) {
  const auto is_here = [](const protocol::NodeSpec& node) {
    return node.address.host.starts_with("127.");
  };
  if (!std::ranges::all_of(spec.nodes, is_here)) return;
  if (!variables.find("OMPI_MCA_btl_tcp_if_exclude")) {
    variables.suggest("OMPI_MCA_btl_tcp_if_include", "lo");
  }
  cpu_set_t cpus;
  if (sched_getaffinity(0, sizeof cpus, &cpus) == 0 &&
      spec.rank_count() > static_cast<std::uint32_t>(CPU_COUNT(&cpus))) {
    variables.suggest("OMPI_MCA_mpi_yield_when_idle", "1");
  }
}

}  // namespace

void set_up_open_mpi(const protocol::JobSpec& spec, Variables& variables) {
  use_ferry_as_launcher(spec, variables);
  if (spec.native) {
    // Debian disables the only one-sided component that works over TCP. This enables it; other
    // components still have priority.
    variables.suggest("OMPI_MCA_osc", "^ucx");
    return describe_one_machine(spec, variables);
  }
  use_ferry_as_network(variables);
  keep_nothing_of_the_node(variables);
}

}  // namespace ferry::cli::mpi
