// How root finds the stores that other users' jobs have left on this host, without their records:
// by a symbolic link to each store that has held a file. The links last for one boot, so it
// also looks at the tops of the local disks. These block.
#pragma once

#include "agent/host_duty.h"

namespace ferry::agent::home {

// The link is in /run/lock. Without that, a store that waits gets one in /tmp.
void link_store(const std::string& directory, bool may_use_disk);
void unlink_store(const std::string& directory);

// Those that no agent holds, and whose files are not at home.
std::vector<FoundDuty> find_stores_of_other_users();

}  // namespace ferry::agent::home
