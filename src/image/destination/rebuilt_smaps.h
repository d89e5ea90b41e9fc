// Reads /proc/PID/smaps of a rebuilt process, without having the kernel count the pages of its
// large mappings in the freeze.
#pragma once

#include "image/memory/mappings.h"
#include "image/precopy/bookmarks.h"
#include "image/trace/tracee.h"

namespace ferry::image {

class RebuiltSmaps {
 public:
  // While the mappings of `layout` are still empty, and so are passed quickly.
  void prepare(int pid, const Layout& layout);

  // Once only. `layout` is the final one.
  Result<std::string> read(Tracee& blank, const Layout& layout);

 private:
  Bookmarks bookmarks_;
};

}  // namespace ferry::image
