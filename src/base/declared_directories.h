// What the user has said about directories, with --local-dir and --same-everywhere.
#pragma once

#include <string>
#include <vector>

namespace ferry {

// All paths are absolute.
struct DeclaredDirectories {
  std::vector<std::string> local;            // on each node's own disk, so they travel
  std::vector<std::string> same_everywhere;  // equal on all nodes, so they stay, read-only

  // A drain's declarations add to the job's.
  void add(const DeclaredDirectories& more) {
    local.insert(local.end(), more.local.begin(), more.local.end());
    same_everywhere.insert(same_everywhere.end(), more.same_everywhere.begin(),
                           more.same_everywhere.end());
  }
};

}  // namespace ferry
