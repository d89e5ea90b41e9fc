// The nodes that PBS, LSF, Grid Engine or Flux has granted to the job that this process runs in.
// ferry asks these schedulers for nothing else, and starts its agents by ssh.
#pragma once

#include <variant>
#include <vector>

#include "base/result.h"

namespace ferry::scheduler {

struct Share {
  std::string host;
  std::uint32_t slots = 0;

  bool operator==(const Share&) const = default;
};
using Shares = std::vector<Share>;  // a host may have several

struct HostFile {
  std::string path;  // of a file that mpirun could read
};

// Neither outside a job of these schedulers. In a job whose nodes cannot be found, an error.
using Grant = std::variant<std::monostate, HostFile, Shares>;
Result<Grant> granted_nodes();
bool in_job_of_other_scheduler();

// Flux's description of a set of resources, in version 1 of its RFC 20.
Result<Shares> parse_flux_resources(std::string_view text);

}  // namespace ferry::scheduler
