// Opens a file or directory to its owner, with the directories on the way to it, for as long as it
// lives. The job may have closed one to itself before it left, and have opened it since.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "base/fd.h"

namespace ferry::image::home {

class OpenWay {
 public:
  // `rights` are those of access(), for `path` itself. What cannot be opened stays as it is.
  OpenWay(int top, const std::string& path, int rights);
  OpenWay(const OpenWay&) = delete;
  ~OpenWay();

 private:
  void open_up(int top, const std::string& path, int rights);

  std::vector<std::pair<Fd, mode_t>> opened_;  // with their own modes
};

}  // namespace ferry::image::home
