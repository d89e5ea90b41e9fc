#include "image/local/canary.h"

#include <fcntl.h>

#include "image/local/guarded.h"

namespace ferry::image::local {

OldestTimes oldest_times_in(const Tree& tree) {
  OldestTimes oldest{unix_time(), unix_time()};
  for (const Directory& directory : tree) {
    for (const Entry& entry : directory.entries) {
      if (!S_ISREG(entry.status.mode)) continue;
      oldest = {std::min(oldest.accessed, entry.status.accessed),
                std::min(oldest.modified, entry.status.times.modified)};
    }
  }
  return oldest;
}

Result<> age_canary(const std::string& store_directory, OldestTimes times) {
  const std::string path = store_directory + "/canary";
  if (touch_guarded(path, times.accessed, times.modified)) return {};
  return fail_errno("cannot set the times of {}", path);
}

Result<> renew_canary(const StoredRoot& root) {
  const Fd top = FERRY_TRY(open_guarded(root.tree(), O_PATH | O_DIRECTORY));
  for (const char* name : store_files) touch_guarded(root.file(name));
  return age_canary(root.directory, oldest_times_in(FERRY_TRY(walk(top.get(), rules_for(root)))));
}

}  // namespace ferry::image::local
