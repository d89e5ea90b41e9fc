// Finds files that two processes share on one machine. If such a file travelled, it would become
// two files.
#pragma once

#include <map>
#include <vector>

#include "base/loss.h"
#include "image/files/file_decision.h"
#include "image/host_survey.h"

namespace ferry::image {

// Each path as the process knows it, and where the host can reach that file.
using HostPaths = std::multimap<std::string, std::string>;

HostPaths open_for_writing(int pid);
std::optional<Inode> inode_at(const std::string& path, int statx_flags = 0);

// An error if a process outside the tree of `pid` has one open for writing, or shares its pages
// while either may write. For files `in_copy` of the local files, ranks that get the same copy do
// not count, and of those that the user lets it leave, only pages do. An outsider that is stuck in
// the kernel counts only if the rank `is_stopped`, since its own mappings must then be counted.
enum class Travel : bool { with_rank, in_copy };
Result<> check_unshared(int pid, const std::vector<File>& files, Travel travel, HostSurvey& host,
                        const AcceptedLosses& accepted, bool is_stopped);

}  // namespace ferry::image
