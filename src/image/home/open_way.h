// Opens the directories on the way to one of a root's, for as long as it lives. The job may have
// closed one to itself before it left, and have opened it since.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "base/fd.h"

namespace ferry::image::home {

class OpenWay {
 public:
  // `rights` are those of access(), for `directory` itself. What cannot be opened stays as it is.
  OpenWay(const std::string& root, const std::string& directory, int rights);
  OpenWay(const OpenWay&) = delete;
  ~OpenWay();

 private:
  void open_up(const std::string& root, const std::string& directory, int rights);

  std::vector<std::pair<Fd, mode_t>> opened_;  // with their own modes
};

}  // namespace ferry::image::home
