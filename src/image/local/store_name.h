// How the name of a store's directory begins. The preloaded library hides such names in listings.
#pragma once

#include <string_view>

namespace ferry::image::local {

constexpr std::string_view store_prefix = ".ferry-store-";

}  // namespace ferry::image::local
