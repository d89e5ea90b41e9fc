// A mount keeps showing a file whose name another has taken. Where the ranks see one of this host's
// own files by a mount, that mount is renewed when the file is replaced.
#pragma once

#include <map>

#include "image/local/view.h"

namespace ferry::image::local {

class PinnedFiles {
 public:
  explicit PinnedFiles(const std::vector<Bind>& binds);  // before they are made

  void add_rank(int pid);  // whose namespace has those binds

  // Only one thread may call it, once all ranks have been added.
  void renew();

 private:
  Fd events_;
  std::multimap<std::pair<int, std::string>, Bind> binds_;  // by watch and name
  std::map<int, std::string> namespaces_;                   // by pid, which may be used again
};

}  // namespace ferry::image::local
