// How the name of a store's directory begins. The preloaded library hides such names in listings.
#pragma once

#include <string_view>

namespace ferry::image::local {

constexpr std::string_view store_prefix = ".ferry-store-";

// The record's name before the store is active, and again while it is being removed.
constexpr const char* unfinished_mark = "unfinished";

}  // namespace ferry::image::local
