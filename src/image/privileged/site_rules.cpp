#include "image/privileged/site_rules.h"

#include <fcntl.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <filesystem>
#include <sstream>

#include "base/fd.h"
#include "image/files/notes.h"

namespace ferry::image::privileged {
namespace {

namespace fs = std::filesystem;

fs::path covered_directory() {
  return fs::path(scratch_mount).parent_path();
}

bool has_flag(const char* path, unsigned long flag) {
  struct statvfs mount{};
  return statvfs(path, &mount) == 0 && (mount.f_flag & flag) != 0;
}

Result<> restrict_mounts(const fs::path& path, std::uint64_t flags) {
  mount_attr attributes{.attr_set = flags};
  if (mount_setattr(AT_FDCWD, path.c_str(), AT_RECURSIVE, &attributes, sizeof attributes) == 0)
    return {};
  return fail_errno("cannot restrict {}", path.native());
}

}  // namespace

Result<SiteRules> read_site_rules() {
  // The rank gets a copy of it. In a copy that lacks entries, a set-ID program would miss its
  // files.
  if (access(covered_directory().c_str(), R_OK | X_OK) != 0)
    return fail_errno("cannot list {}", covered_directory().native());
  if (has_flag("/proc", ST_RDONLY)) return fail("/proc is read-only");
  struct statx proc{};
  if (statx(AT_FDCWD, "/proc", 0, STATX_MNT_ID, &proc) != 0) return fail_errno("cannot read /proc");
  SiteRules rules{.forbids_temporary_programs =
                      has_flag("/tmp", ST_NOEXEC) && has_flag("/dev/shm", ST_NOEXEC)};
  std::istringstream lines(FERRY_TRY(read_file("/proc/self/mountinfo")));
  for (std::string line; std::getline(lines, line);) {
    std::istringstream words(line);
    std::uint64_t id = 0;
    std::uint64_t parent = 0;
    std::string word;
    std::string point;
    words >> id >> parent >> word >> word >> point;
    // A copy of the mounts leaves out such a one, and would show what it covers.
    while (words >> word && word != "-") {
      if (word == "unbindable") return fail("the mount at {} is unbindable", point);
    }
    if (parent == proc.stx_mnt_id) rules.proc_covers.push_back(point);
    if (id == proc.stx_mnt_id) rules.proc_options = line.substr(line.rfind(' ') + 1);
  }
  if (rules.proc_options.empty()) return fail("cannot find the options of /proc");
  return rules;
}

Result<> keep_site_rules(const SiteRules& rules, const std::string& scratch_path) {
  // A mount on an empty directory, such as binfmt_misc, hides nothing.
  for (const std::string& point : rules.proc_covers) {
    std::error_code unknown;
    if (!fs::is_directory(point, unknown) || !fs::is_empty(point, unknown))
      return fail("{} is covered, and a new /proc would show it", point);
  }
  constexpr unsigned long flags = MS_REMOUNT | MS_NOSUID | MS_NODEV | MS_NOEXEC;
  if (mount(nullptr, "/proc", nullptr, flags, rules.proc_options.c_str()) != 0)
    return fail_errno("cannot give /proc the options {}", rules.proc_options);
  FERRY_TRY(restrict_mounts(covered_directory(), MOUNT_ATTR_NOSUID));
  const std::uint64_t no_programs = rules.forbids_temporary_programs ? MOUNT_ATTR_NOEXEC : 0;
  for (const char* own : {scratch_path.c_str(), notes_directory, guest_mount})
    FERRY_TRY(restrict_mounts(own, MOUNT_ATTR_NODEV | no_programs));
  return {};
}

}  // namespace ferry::image::privileged
