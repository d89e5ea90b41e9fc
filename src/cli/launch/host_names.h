// Which of a job's hosts a name means. As under mpirun, a name may have a domain that the other
// lacks, and "localhost" means this host.
#pragma once

#include <map>
#include <string>

#include "protocol/ids.h"

namespace ferry::cli {

using HostIndex = std::map<std::string, NodeId>;

// The end if no host matches, or several do.
HostIndex::const_iterator find_host(const HostIndex& hosts, const std::string& name);

}  // namespace ferry::cli
