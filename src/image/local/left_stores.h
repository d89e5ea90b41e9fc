// Stores that no process holds: what a crash or a loss of power has left.
#pragma once

#include <string>
#include <vector>

namespace ferry::image::local {

// The directories of all the user's stores in `root`, held or not.
std::vector<std::string> stores_in(const std::string& root);

// Those in `root` that have no record. Their source has never given up its own copy.
void remove_unfinished_stores(const std::string& root);

}  // namespace ferry::image::local
