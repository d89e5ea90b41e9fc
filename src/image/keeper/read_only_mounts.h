// Makes a part of a rank's view read-only. The host plans it; see image/read_only_input.h.
#pragma once

#include <string>
#include <vector>

#include "base/result.h"

namespace ferry::image::keeper {

struct ReadOnlyMounts {
  std::vector<std::string> new_points;  // each is mounted on itself, before those below it
  std::vector<std::string> closed;      // mount points; the mounts below them stay as they are
};

// In the rank's mount namespace, once its mounts no longer propagate to the host's.
Result<> make_read_only(const ReadOnlyMounts& planned);

}  // namespace ferry::image::keeper
