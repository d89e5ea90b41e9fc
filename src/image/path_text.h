// Questions about a path that its text alone answers.
#pragma once

#include <algorithm>
#include <string>

namespace ferry::image {

inline bool is_within(std::string_view path, std::string_view directory) {
  return directory == "/" || (path.starts_with(directory) &&
                              (path.size() == directory.size() || path[directory.size()] == '/'));
}

template <class Directories>
bool is_within_any(std::string_view path, const Directories& directories) {
  return std::ranges::any_of(directories, [&](const auto& each) { return is_within(path, each); });
}

inline std::string last_name_of(std::string_view path) {
  return std::string(path.substr(path.rfind('/') + 1));
}

}  // namespace ferry::image
