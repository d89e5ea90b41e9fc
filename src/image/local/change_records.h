// What the keepers of a job of root's tell their host about changes in the system's directories.
// They append records to one file in memory: a kind, a path and a zero byte.
#pragma once

#include <string>

namespace ferry::image::local {

enum class ChangeRecord : char {
  changed = 'c',    // the rank has changed this file, or something below this directory
  unwatched = 'u',  // the kernel does not tell what the rank changes on the mount at this point
};

constexpr std::string_view python_cache = "__pycache__";

// Programs check what they find in these against its origin, and make it anew if it is missing.
inline bool is_in_cache(const std::string& path) {
  const std::string whole = path + '/';
  return whole.starts_with("/var/cache/") ||
         whole.find('/' + std::string(python_cache) + '/') != whole.npos;
}

}  // namespace ferry::image::local
