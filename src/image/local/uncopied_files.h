// Finds the user's local files that a copy lacks, by their times of change and their number.
#pragma once

#include "base/disk_copy.h"
#include "image/local/disks.h"
#include "image/local/scope.h"
#include "image/local/walk.h"

namespace ferry::image::local {

std::uint64_t count_own_files(const Tree& tree);

// For a walk of each root that `other` does not see, outside any move. It refuses no file.
Result<std::vector<WalkRules>> rules_for_all_roots(Scope scope, const Disks& other);

// Some of the files that have changed since the copy, and each root from which one has gone. Early
// copies do not count, and nor do the logs in `log_directory`. Blocks.
Result<std::vector<std::string>> find_uncopied_files(const std::vector<WalkRules>& roots,
                                                     const DiskCopy& copy,
                                                     const std::string& log_directory);

// Some of the files that no writable mount of `shown`, a container's, leads to. Blocks.
Result<std::vector<std::string>> find_unshown_files(const std::vector<WalkRules>& roots,
                                                    const Mounts& shown,
                                                    const std::string& log_directory);

}  // namespace ferry::image::local
