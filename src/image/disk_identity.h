// Which disks this process sees.
#pragma once

#include "base/disk_identity.h"

namespace ferry::image {

// Reads the mounts only when they have changed, and asks no file system after its first call. Any
// thread may call it.
DiskIdentity own_disk_identity();

}  // namespace ferry::image
