// A mount keeps showing a file whose name another has taken. Where the ranks see one of this host's
// own files by a mount, that mount is renewed when the file is replaced.
#pragma once

#include <map>

#include "image/local/view.h"

namespace ferry::image::local {

class PinnedFiles {
 public:
  explicit PinnedFiles(const std::vector<Bind>& binds);  // before they are made

  std::vector<Bind> take_replaced();  // since the last call

 private:
  Fd events_;
  std::multimap<std::pair<int, std::string>, Bind> binds_;  // by watch and name
};

}  // namespace ferry::image::local
