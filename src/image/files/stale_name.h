// How the names of stale copies, and of the directories that store them, begin. See stale_copy.h.
#pragma once

#include <string_view>

namespace ferry::image {

constexpr std::string_view stale_prefix = ".ferry-stale-";

}  // namespace ferry::image
