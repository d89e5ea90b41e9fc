// What the watch of a job of root's tells its host about changes on the local disks. It
// appends records to one file in memory: a kind, a path and a zero byte.
//
// The host's first packet has that file and the read end of a pipe, the lease. The reply has the
// watch's pid namespace. The watch answers each later packet once its records are up to date. Its
// end kills all in that namespace, so it stays until the lease has no writer.
#pragma once

#include <string>

namespace ferry::image::local {

// The first argument of a ferry-keeper that is to be a watch. The mount points follow.
constexpr std::string_view watch_argument = "watch";

enum class ChangeRecord : char {
  changed = 'c',    // the rank has changed this file, or something below this directory
  foreign = 'f',    // likewise for a file of another user's, or for some in this directory
  unwatched = 'u',  // the kernel does not tell what the rank changes on the mount at this point
  watched = 'w',    // from now on it does, and no earlier change there has been missed
};

constexpr std::string_view python_cache = "__pycache__";

// Programs check what they find in these against its origin, and make it anew if it is missing.
inline bool is_in_cache(const std::string& path) {
  const std::string whole = path + '/';
  return whole.starts_with("/var/cache/") ||
         whole.find('/' + std::string(python_cache) + '/') != whole.npos;
}

}  // namespace ferry::image::local
