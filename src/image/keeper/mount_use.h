// Finds the mounts that the rank has not used in any way. The kernel keeps a mark for automounters:
// umount2(MNT_EXPIRE) sets it, any use of the mount clears it, and the same call unmounts a mount
// that still has it. A user namespace may not unmount what it has inherited, so each mount is
// covered by a bind mount of itself, and that gets the mark.
#pragma once

#include <map>
#include <vector>

#include "base/fd.h"

namespace ferry::image::keeper {

class MountUse {
 public:
  // In the rank's namespaces, while the rank does not run.
  void watch(const std::vector<std::string>& points);

  // Likewise. A mount that cannot be watched counts as used, unless the user cannot reach it.
  std::vector<std::string> list_unused();

  int notice() const { return table_.get(); }  // has POLLPRI when the mounts have changed
  void follow_host();

 private:
  void cover(const std::string& point);

  // By mount point, the start of the cover's line in mountinfo: its id, and that of what it covers.
  std::map<std::string, std::string> covers_;
  std::vector<std::string> marked_;  // and not yet found to be used
  std::vector<std::string> unreachable_;
  Fd table_;
};

}  // namespace ferry::image::keeper
