// The paths at which the loader has found no library. All that matters is that the next host has
// none there either. The directories and links on the way may differ.
#pragma once

#include <map>
#include <string>

namespace ferry::image {

class AbsentLibraries {
 public:
  // Returns false, and notes nothing, if something is at that path.
  bool note(const std::string& path);

 private:
  std::map<std::string, std::string> directories_;  // as they are noted; empty if they need no note
};

}  // namespace ferry::image
