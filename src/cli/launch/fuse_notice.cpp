#include "cli/launch/fuse_notice.h"

#include "base/log.h"
#include "image/files/fuse_mounts.h"

namespace ferry::cli {

// The nodes are taken to mount the working directory as this host does.
void warn_of_fuse(const protocol::JobSpec& spec) {
  if (spec.native || AcceptedLosses{spec.accepted}.has(Loss::fuse)) return;
  for (const protocol::Part& part : spec.parts) {
    const std::optional<image::Mount> mount = image::fuse_mount_at(part.working_directory);
    if (!mount) continue;
    return say(
        "the job works on the FUSE mount {} ({}), whose caches and locks ferry cannot see; to "
        "drain its nodes, give --accept {} to `ferry run` or `ferry drain`",
        mount->point, mount->type, name_of(Loss::fuse));
  }
}

}  // namespace ferry::cli
