#include "agent/hosting/scratch_directories.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <filesystem>

#include "base/fd.h"
#include "base/random.h"
#include "image/files/file.h"
#include "image/local/store_name.h"
#include "image/local/unused_disks.h"

namespace ferry::agent {
namespace {

namespace fs = std::filesystem;

// It is chosen once, as the agent starts. Later the event loop must not wait for that disk.
const std::string& temporary_directory() {
  static const std::string directory =
      access(tmpdir_of_node().c_str(), W_OK) == 0 ? tmpdir_of_node() : "/tmp";
  return directory;
}

bool is_writable_by_others(const struct stat& status) {
  return (status.st_mode & (S_IWGRP | S_IWOTH)) != 0;
}

// Where another user may rename, a name proves nothing about the user's directory that has it.
bool can_trust_names_in(const std::string& directory) {
  struct stat status{};
  return stat(directory.c_str(), &status) == 0 &&
         (status.st_uid == 0 || status.st_uid == geteuid()) &&
         (!is_writable_by_others(status) || (status.st_mode & S_ISVTX) != 0);
}

// Checks st_nlink, because another agent may have removed the directory before the lock was taken,
// and a rank may have created it again.
void remove_if_orphaned(const fs::path& path) {
  const Result<Fd> directory = open_file(path, O_RDONLY | O_DIRECTORY | O_NOFOLLOW);
  if (!directory || flock(directory->get(), LOCK_EX | LOCK_NB) != 0) return;
  struct stat status{};
  if (fstat(directory->get(), &status) != 0 || status.st_uid != geteuid()) return;
  if (is_writable_by_others(status)) return;  // they could have moved it here
  if (status.st_nlink == 0) return;
  std::error_code ignored;
  fs::remove_all(path, ignored);
}

}  // namespace

std::string tmpdir_of_node() {
  const char* chosen = std::getenv("TMPDIR");
  return chosen != nullptr && *chosen == '/' ? chosen : "";
}

Result<> make_tmpdir_of_node() {
  image::local::works_in_time([path = tmpdir_of_node()] {
    std::error_code ignored;
    if (fs::create_directories(path, ignored)) fs::permissions(path, fs::perms::owner_all, ignored);
    return true;
  });
  return {};
}

std::string name_scratch_directory() {
  return fmt::format("{}/{}{:016x}", temporary_directory(), image::local::scratch_prefix,
                     random_number());
}

void remove_orphaned_scratch_directories() {
  const std::string& parent = temporary_directory();
  if (image::is_networked(parent)) return;  // locks on other machines may not be visible
  if (!can_trust_names_in(parent)) return;
  std::error_code error;
  fs::directory_iterator entry(parent, error);
  for (; !error && entry != decltype(entry)(); entry.increment(error)) {
    if (image::local::has_prefix_and_id(entry->path().filename().native(),
                                        image::local::scratch_prefix))
      remove_if_orphaned(*entry);
  }
}

}  // namespace ferry::agent
