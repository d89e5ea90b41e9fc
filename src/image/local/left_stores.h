// Stores that no process holds: what a crash or a loss of power has left.
#pragma once

#include <string>

namespace ferry::image::local {

// Those in `root` that have no record. Their source has never given up its own copy.
void remove_unfinished_stores(const std::string& root);

// The symbolic links in `root` that lead into that store.
void remove_links_to(const std::string& store_directory);

}  // namespace ferry::image::local
