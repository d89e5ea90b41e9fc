// Stores that no process holds: what a crash or a loss of power has left.
#pragma once

#include <string>
#include <vector>

#include "image/local/store.h"

namespace ferry::image::local {

// The directories of all the user's stores in `root`, held or not.
std::vector<std::string> stores_in(const std::string& root);

// Those in `root` that have no record. Their source has never given up its own copy.
void remove_unfinished_stores(const std::string& root);

// As stores_in(), for all this host's roots, after remove_unfinished_stores().
Result<std::vector<std::string>> find_stores(const Scope& scope);

// Locks the store of one root, also on a disk that is read-only. Null if the disk says that there
// is none. The error is EWOULDBLOCK if another process holds it.
Result<std::shared_ptr<Store>> take_store(const std::string& directory);

bool is_absent(const std::string& path);  // false if its disk fails

// Identifies the file system that has the path, or would have it, also after a reboot. Zero for one
// in memory.
std::uint64_t disk_of(std::string path);

}  // namespace ferry::image::local
