#pragma once

#include <link.h>

#include <array>
#include <string>
#include <vector>

namespace ferry::image {

inline constexpr std::array loader_subdirectories{
    "/glibc-hwcaps/x86-64-v4", "/glibc-hwcaps/x86-64-v3", "/glibc-hwcaps/x86-64-v2", ""};

// Where the loader searches for that object's libraries, in its order: by the run path and
// LD_LIBRARY_PATH too, and with the subdirectories for newer CPUs.
std::vector<std::string> directories_searched_for(link_map* object);

}  // namespace ferry::image
