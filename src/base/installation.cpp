#include "base/installation.h"

#include <filesystem>

namespace ferry {
namespace {

// The kernel marks the link once a new installation has replaced the file.
std::string read_own_path() {
  constexpr std::string_view mark = " (deleted)";
  std::string path = std::filesystem::read_symlink("/proc/self/exe");
  if (path.ends_with(mark)) path.resize(path.size() - mark.size());
  return path;
}

}  // namespace

std::string own_executable() {
  static const std::string path = read_own_path();
  return path;
}

std::string installed_file(std::string_view name) {
  return std::filesystem::path(own_executable()).parent_path().parent_path() / "lib/ferry" / name;
}

}  // namespace ferry
