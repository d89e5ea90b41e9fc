#include "base/installation.h"

#include <filesystem>

namespace ferry {

std::string own_executable() {
  static const std::string path = std::filesystem::read_symlink("/proc/self/exe");
  return path;
}

std::string installed_file(std::string_view name) {
  return std::filesystem::path(own_executable()).parent_path().parent_path() / "lib/ferry" / name;
}

}  // namespace ferry
