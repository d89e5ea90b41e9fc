// Keeps ferry's own code in memory. Much of it first runs in a drain, when its disk may be dead,
// and a page that cannot be read would end the agent or the rank with SIGBUS.
#pragma once

#include <span>

namespace ferry::agent {

// The agent's code, and the part of ferry's that these processes have mapped. Beyond `ulimit -l`
// the pages are only read and mapped, so that the kernel may still drop them. It may wait for a
// disk.
void keep_code_resident(std::span<const int> pids);

}  // namespace ferry::agent
