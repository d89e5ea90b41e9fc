#include "image/local/outside_mappers.h"

#include <fcntl.h>
#include <unistd.h>

#include "image/files/mounts.h"
#include "image/files/notes.h"
#include "image/files/others_maps.h"
#include "image/local/status.h"
#include "image/proc.h"
#include "image/trace/smaps.h"

namespace ferry::image::local {
namespace {

// Only a keeper's namespace has that mount. The table is read without asking any disk.
bool belongs_to_a_rank(int pid) {
  return std::ranges::count(read_mounts(pid).value_or(Mounts()), notes_directory, &Mount::point) >
         0;
}

// On btrfs and overlayfs a mapping shows another device than stat does.
bool stores_in_jobs_file(int pid, const SmapsEntry& entry, const FindJobsFile& find) {
  if (!entry.shared() || entry.permissions[1] != 'w') return false;
  const std::optional<FileId> id = find(std::string(entry.name));
  return id && id->inode == entry.inode &&
         status_at(AT_FDCWD, seen_by(pid, entry.name)).value_or(Status()).id == *id;
}

}  // namespace

Result<> check_no_outside_mapper(const FindJobsFile& find, const AcceptedLosses& accepted) {
  if (accepted.has(Loss::local_sharing)) return {};
  for (const auto& process : FERRY_TRY(list_directory("/proc"))) {
    const auto pid = static_cast<int>(leading_number(process.filename().native()));
    const std::optional<Status> status = pid > 0 ? status_at(AT_FDCWD, process) : std::nullopt;
    if (!status || status->owner != geteuid() || belongs_to_a_rank(pid)) continue;
    const std::string maps = read_maps_unless_stuck(pid).value_or("");
    for (const SmapsEntry& entry : parse_smaps(maps)) {
      if (!stores_in_jobs_file(pid, entry, find)) continue;
      return accepted.check(Loss::local_sharing,
                            "{} is in its directory, and process {} here writes to it through a "
                            "mapping, which the moved ranks would not see; end that process",
                            entry.name, pid);
    }
  }
  return {};
}

}  // namespace ferry::image::local
