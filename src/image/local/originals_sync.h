// Writes out the disks from which files have left. After a loss of power, a file may have its size
// and times without its bytes. The return could not tell that from somebody's change.
//
// It syncs whole disks, since the sync of a file takes the news of a failed write, which the kernel
// gives only once. The disk may be why the node is drained, so a failure is only logged.
#pragma once

#include <future>
#include <set>
#include <string>

namespace ferry::image::local {

// It does not block, and nor does the end of its result.
std::future<void> sync_originals(std::set<std::string> roots);

}  // namespace ferry::image::local
