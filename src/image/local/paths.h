// Paths as text. A relative one starts at a root, which is itself ".".
#pragma once

#include <algorithm>
#include <string>

namespace ferry::image::local {

inline bool is_within(std::string_view path, std::string_view directory) {
  return directory == "/" || (path.starts_with(directory) &&
                              (path.size() == directory.size() || path[directory.size()] == '/'));
}

template <class Directories>
bool is_within_any(std::string_view path, const Directories& directories) {
  return std::ranges::any_of(directories, [&](const auto& each) { return is_within(path, each); });
}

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

inline std::string last_name_of(std::string_view path) {
  return std::string(path.substr(path.rfind('/') + 1));
}

}  // namespace ferry::image::local
