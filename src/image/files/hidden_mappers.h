// A process that is stuck in the kernel does not show its mappings. But the kernel counts the
// mappings of each page, and the opens of each file. So those that no other process explains can be
// found from the file's side.
#pragma once

#include <map>
#include <string>

#include "image/files/file.h"

namespace ferry::image {

class HiddenMappers {
 public:
  // Reads the mappings of all the host's processes that show them. `pid` is in the rank.
  HiddenMappers(int pid, int stuck_pid);

  // False only if none of the rest has this file of the rank's mapped. The rank must be stopped.
  bool may_use(const File& file) const;

 private:
  std::string find_way_to(const File& file) const;
  bool is_open_only_in_rank(const File& file, const std::string& way) const;

  int pid_;
  bool may_have_ranks_descriptors_;
  std::map<int, std::string> maps_;
};

}  // namespace ferry::image
