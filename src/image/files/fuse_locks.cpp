#include "image/files/fuse_locks.h"

#include <unistd.h>

#include <algorithm>

#include "image/files/mounts.h"
#include "image/proc.h"
#include "image/trace/smaps.h"

namespace ferry::image {

std::map<std::uint64_t, std::string> list_fuse_locks(int pid) {
  Mounts mounts = read_mounts(pid).value_or(Mounts());
  std::erase_if(mounts, [](const Mount& mount) { return !mount.type.starts_with("fuse"); });
  std::map<std::uint64_t, std::string> locks;
  if (mounts.empty()) return locks;
  for (const int each : with_descendants(pid)) {
    for (const int number : list_proc(each, "fd").value_or(std::vector<int>())) {
      const std::string path =
          read_link(proc_path(each, fmt::format("fd/{}", number))).value_or("");
      if (type_at(path, mounts).empty()) continue;
      const std::string info = read_proc(each, fmt::format("fdinfo/{}", number)).value_or("");
      // "1: POSIX ADVISORY WRITE 359 00:13:11691 0 EOF"
      const auto words = words_of(value_after(info, "lock"));
      if (words.size() < 6) continue;
      const std::uint64_t device = parse_device(words[5].substr(0, words[5].rfind(':')), 16);
      const auto has_it = [&](const Mount& mount) {
        return parse_device(mount.device, 10) == device;
      };
      if (std::ranges::any_of(mounts, has_it)) locks.try_emplace(device, path);
    }
  }
  return locks;
}

bool has_mounted(std::uint64_t device) {
  return std::ranges::any_of(read_mounts(getpid()).value_or(Mounts()), [&](const Mount& mount) {
    return parse_device(mount.device, 10) == device;
  });
}

}  // namespace ferry::image
