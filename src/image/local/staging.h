// Copies some of a store's files into a directory on another host, in one pass.
#pragma once

#include <set>

#include "base/stream.h"
#include "image/local/blocks.h"
#include "image/local/record.h"

namespace ferry::image::local {

// These paths below the root, and the directories that lead to them.
Result<> send_files(Stream& stream, const StoredRoot& root, const std::set<std::string>& paths);

// Into `directory`/tree, and synced. The directory must be empty, and for the user alone. Messages
// call the tree `root`. Gives the warnings about metadata that a copy cannot have.
Result<std::set<std::string>> receive_files(Stream& stream, const std::string& directory,
                                            const std::string& root,
                                            const OnWritten& on_written = {});

}  // namespace ferry::image::local
