#include "image/keeper/unfinished_stores.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "base/fd.h"
#include "image/local/unfinished.h"

namespace ferry::image::keeper {
namespace {

namespace fs = std::filesystem;

// A dying host may close its socket before its lock.
bool is_left_unfinished(const fs::path& store) {
  if (!local::is_unfinished(store)) return false;
  const Result<Fd> lock = open_file(store / "lock", O_RDONLY);
  return (!lock || flock(lock->get(), LOCK_SH) == 0) && local::is_unfinished(store);
}

}  // namespace

void remove_unfinished(std::span<const GuardStore> stores) {
  for (const auto& [directory, mount_points] : stores) {
    const fs::path store = "." + directory;
    if (!is_left_unfinished(store)) continue;
    // The kernel removes no name on which this namespace has a mount.
    for (const std::string& point : mount_points) umount2(point.c_str(), MNT_DETACH);
    chmod(store.c_str(), S_IRWXU);
    std::error_code error;
    fs::remove_all(store / "tree", error);
    if (!error) fs::remove_all(store, error);  // otherwise the mark stays for the next arrival
  }
}

}  // namespace ferry::image::keeper
