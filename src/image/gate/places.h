// Which paths mean the same to a group's ranks on two hosts.
#pragma once

#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/declared_directories.h"
#include "base/result.h"

namespace ferry::image {

namespace local {
class Store;
}

// A directory, without the other places below it.
struct GatePlace {
  std::string path;
  bool shares_files = false;  // each host sees at once what the other has done
  bool shares_locks = false;
};
using GatePlaces = std::vector<GatePlace>;  // sorted by path

// `disks` is the destination's Restorer::disks(), and `store` is the group's, or null.
Result<GatePlaces> find_gate_places(ByteView disks, const DeclaredDirectories& declared,
                                    const local::Store* store);

// The path must have no symbolic link. A rank's own file systems count as shared.
GatePlace place_at(std::string_view path, const GatePlaces& places);

}  // namespace ferry::image
