// Files from before a script's first stay on a machine travel with the script. If the same place in
// the script gets that machine again, it must not find those that it has since changed or removed.
// Only its copy tells which those are, so they are listed first and judged at the job's end.
#pragma once

#include "image/local/record.h"

namespace ferry::image::local {

struct OlderFiles {
  Duration left{};                 // a Unix time, since which none of them has changed
  std::vector<std::string> paths;  // below the root; each directory follows its entries
};

// The hidden directory in `root` for old files.
std::string aside_directory(const std::string& root, std::uint64_t id);

// Moves the file at `path` below `root` to the same path below `aside`.
Result<> move_aside(const std::string& root, const std::string& path, const std::string& aside);

Result<> list_older_files(const std::string& root, std::uint64_t job, const OlderFiles& files);

// Sets aside those on the list for the store's job that the store lacks, or has in another version.
// The group must have ended.
Result<> set_superseded_files_aside(const StoredRoot& stored);

}  // namespace ferry::image::local
