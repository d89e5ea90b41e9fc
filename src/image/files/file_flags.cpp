#include "image/files/file_flags.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>

#include "base/fd.h"
#include "image/files/file.h"

namespace ferry::image {
namespace {

struct Flag {
  std::uint32_t bit = 0;
  char letter = 0;
  bool is_of_storage = false;
};

constexpr std::array<Flag, 12> kept_flags{{{FS_NODUMP_FL, 'd'},
                                           {FS_NOATIME_FL, 'A'},
                                           {FS_SYNC_FL, 'S'},
                                           {FS_DIRSYNC_FL, 'D'},
                                           {FS_NOCOW_FL, 'C', true},
                                           {FS_COMPR_FL, 'c', true},
                                           {FS_NOCOMP_FL, 'm', true},
                                           {FS_JOURNAL_DATA_FL, 'j', true},
                                           {FS_NOTAIL_FL, 't', true},
                                           {FS_TOPDIR_FL, 'T', true},
                                           {FS_SECRM_FL, 's', true},
                                           {FS_UNRM_FL, 'u', true}}};

Fd open_for_flags(const std::string& path) {
  return Fd(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
}

std::uint32_t all_flags_of(int descriptor) {
  std::uint32_t flags = 0;
  return ioctl(descriptor, FS_IOC_GETFLAGS, &flags) == 0 ? flags : 0;
}

// A file system may ignore a flag without an error.
bool set_flag(int descriptor, std::uint32_t bit, std::uint32_t wanted) {
  const std::uint32_t flags = (all_flags_of(descriptor) & ~bit) | (wanted & bit);
  return ioctl(descriptor, FS_IOC_SETFLAGS, &flags) == 0 &&
         (all_flags_of(descriptor) & bit) == (wanted & bit);
}

}  // namespace

std::uint32_t read_flags(const std::string& path, const struct stat& status) {
  if ((!S_ISREG(status.st_mode) && !S_ISDIR(status.st_mode)) || is_networked(path)) return 0;
  const std::uint32_t all = all_flags_of(open_for_flags(path).get());
  std::uint32_t flags = 0;
  for (const Flag& flag : kept_flags) flags |= all & flag.bit;
  return flags;
}

bool set_restrictions(const std::string& path, std::uint64_t restrictions) {
  static_assert(STATX_ATTR_APPEND == FS_APPEND_FL && STATX_ATTR_IMMUTABLE == FS_IMMUTABLE_FL);
  return set_flag(open_for_flags(path).get(), FS_APPEND_FL | FS_IMMUTABLE_FL, restrictions);
}

void prepare_flags(int descriptor, std::uint32_t wanted) {
  for (const Flag& flag : kept_flags) {
    if (flag.is_of_storage && (wanted & flag.bit) != 0) set_flag(descriptor, flag.bit, wanted);
  }
}

// A copy may keep the way of storing that it has inherited from its directory.
Result<> apply_flags(const MetadataTarget& copy, std::uint32_t present, std::uint32_t wanted,
                     const MetadataPolicy& policy) {
  if (present == wanted) return {};
  const Fd file = open_for_flags(copy.path);
  for (const auto& [bit, letter, is_of_storage] : kept_flags) {
    const bool is_wanted = (wanted & bit) != 0;
    if (((present ^ wanted) & bit) == 0 || (is_of_storage && !is_wanted)) continue;
    if (set_flag(file.get(), bit, wanted)) continue;
    FERRY_TRY(policy.report(copy.written && !is_of_storage,
                            fmt::format("the destination cannot give {} its flag {}{}; see chattr",
                                        copy.name, is_wanted ? '+' : '-', letter)));
  }
  return {};
}

}  // namespace ferry::image
