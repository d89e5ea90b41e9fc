#include "agent/default_home.h"

#include <pwd.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <filesystem>

#include "image/local/in_time.h"

namespace ferry::agent {
namespace {

std::string users_home() {
  if (const char* home = std::getenv("HOME")) return home;
  const passwd* user = getpwuid(geteuid());
  return user != nullptr ? user->pw_dir : "";
}

bool is_empty_or_absent(const std::string& directory) {
  std::error_code error;
  return std::filesystem::is_empty(directory, error) ||
         error == std::errc::no_such_file_or_directory;
}

// Records of earlier jobs' files bar launches on outdated nodes, so they must not be left out of
// sight. Nor must the jobs that ran here when errors made the disk read-only, which have keys.
bool must_stand_in_for(const std::string& home) {
  const std::string usual = home + "/.ferry";
  struct statvfs mount{};
  if (statvfs(usual.c_str(), &mount) != 0 && statvfs(home.c_str(), &mount) != 0) return false;
  if ((mount.f_flag & ST_RDONLY) == 0) return false;
  return is_empty_or_absent(usual + "/returns") && is_empty_or_absent(usual + "/keys");
}

// Anybody may have taken that name first.
bool make_own_directory(const std::string& path) {
  mkdir(path.c_str(), S_IRWXU);
  struct stat status{};
  return lstat(path.c_str(), &status) == 0 && status.st_uid == geteuid() &&
         S_ISDIR(status.st_mode) && (status.st_mode & (S_IRWXG | S_IRWXO)) == 0;
}

std::string choose_default_home() {
  const std::string home = users_home();
  const std::string stand_in = fmt::format("/var/tmp/ferry-{}", geteuid());
  const Result<bool> stands_in = image::local::in_time(
      [=]() -> Result<bool> { return must_stand_in_for(home) && make_own_directory(stand_in); });
  return stands_in.value_or(false) ? stand_in : home + "/.ferry";
}

}  // namespace

std::string usual_ferry_home() {
  return users_home() + "/.ferry";
}

std::string default_ferry_home() {
  static const auto& chosen = *new std::string(choose_default_home());  // threads may outlive main
  return chosen;
}

}  // namespace ferry::agent
