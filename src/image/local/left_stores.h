// Stores that no process holds: what a crash or a loss of power has left.
#pragma once

#include <string>

namespace ferry::image::local {

// Those in `root` that have no record. Their source has never given up its own copy.
void remove_unfinished_stores(const std::string& root);

}  // namespace ferry::image::local
