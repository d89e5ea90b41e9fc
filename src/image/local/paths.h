// Paths as text. A relative one starts at a root, which is itself ".".
#pragma once

#include <algorithm>
#include <string>

#include "image/path_text.h"

namespace ferry::image::local {

using image::is_within;
using image::is_within_any;
using image::last_name_of;

inline std::string joined(std::string_view directory, std::string_view name) {
  if (directory == ".") return std::string(name);
  if (name == ".") return std::string(directory);
  return std::string(directory == "/" ? "" : directory).append("/").append(name);
}

// `path` must be within `directory`.
inline std::string relative_to(std::string_view path, std::string_view directory) {
  if (path == directory) return ".";
  return std::string(path.substr(directory == "/" ? 1 : directory.size() + 1));
}

inline std::string directory_of(std::string_view path) {
  const std::size_t slash = path.rfind('/');
  return slash == path.npos ? "." : std::string(path.substr(0, std::max<std::size_t>(slash, 1)));
}

}  // namespace ferry::image::local
