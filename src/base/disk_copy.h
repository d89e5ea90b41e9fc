// What is needed to tell later whether a host's local files are still as a copy has them.
#pragma once

#include <string>
#include <vector>

#include "base/time.h"

namespace ferry {

struct DiskCopy {
  struct Root {
    std::string path;
    std::uint64_t files = 0;  // the user's, apart from directories
    bool operator==(const Root&) const = default;
  };

  Duration began{};  // the Unix time of its last walk, by that host's clock; zero for no copy
  std::vector<Root> roots;
  // Empty, unless the agent's container hides files, which no copy has, or may. It names some.
  std::string hidden_files;
  bool operator==(const DiskCopy&) const = default;
};

}  // namespace ferry
