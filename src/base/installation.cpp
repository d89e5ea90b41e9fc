#include "base/installation.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <tuple>

#include "base/fd.h"

namespace ferry {
namespace {

// The kernel marks the link once a new installation has replaced the file.
std::string read_own_path() {
  constexpr std::string_view mark = " (deleted)";
  std::string path = std::filesystem::read_symlink("/proc/self/exe");
  if (path.ends_with(mark)) path.resize(path.size() - mark.size());
  return path;
}

const std::string& installed_path() {
  static const std::string path = read_own_path();
  return path;
}

std::string& path_of_copy() {
  static std::string path;
  return path;
}

std::string file_beside(const std::filesystem::path& program, std::string_view name) {
  return program.parent_path().parent_path() / "lib/ferry" / name;
}

ino_t inode_of_installed_keeper() {
  struct stat status{};
  stat(file_beside(installed_path(), "ferry-keeper").c_str(), &status);
  return status.st_ino;
}

// In a container the program is a mount of its own, which no upgrade replaces.
bool is_keeper_replaced() {
  static const ino_t first = inode_of_installed_keeper();
  return inode_of_installed_keeper() != first;
}

}  // namespace

bool is_installation_replaced() {
  std::error_code missing;
  return !std::filesystem::equivalent(installed_path(), "/proc/self/exe", missing) ||
         is_keeper_replaced();
}

void set_copy_of_installation(std::string prefix) {
  std::ignore = is_keeper_replaced();  // before anybody can move the installation aside
  path_of_copy() = std::move(prefix) + "/bin/ferry";
}

std::string copy_of_installation() {
  return std::filesystem::path(path_of_copy()).parent_path().parent_path();
}

std::string own_executable() {
  std::error_code missing;
  const bool needs_copy =
      is_installation_replaced() && std::filesystem::exists(path_of_copy(), missing);
  return needs_copy ? path_of_copy() : installed_path();
}

std::string installed_file(std::string_view name) {
  return file_beside(own_executable(), name);
}

std::string keeper_program() {
  std::string path = installed_file("ferry-keeper");
  static const Fd first(open(path.c_str(), O_PATH | O_CLOEXEC));
  if (!first || !is_installation_replaced() || access(path.c_str(), X_OK) == 0) return path;
  return fmt::format("/proc/{}/fd/{}", getpid(), first.get());
}

std::string installed_search_path(std::string_view name) {
  const std::string installed = file_beside(installed_path(), name);
  return path_of_copy().empty() ? installed : installed + ':' + file_beside(path_of_copy(), name);
}

}  // namespace ferry
