// Follows the names that other users add to, or take from, this host's shared directories after
// the ranks have arrived. A new name gets a placeholder and a mount under a hidden name first, and
// then its own by a rename, so the ranks never see it empty.
#pragma once

#include <map>

#include "image/local/view.h"

namespace ferry::image::local {

class LateNames {
 public:
  explicit LateNames(const std::vector<StoredRoot>& roots);

  int events() const { return events_.get(); }  // readable when a name has changed

  // Removes the placeholders of names that have gone, and gives the mounts that new ones need.
  // Adds to `replaced` those of earlier new names that may stand for another file now.
  std::vector<Bind> prepare(std::vector<Bind>& replaced);

  void finish(bool are_mounted);  // after prepare(), if that has given any

 private:
  struct SharedDirectory {
    const StoredRoot* root = nullptr;
    std::string path;  // below the root
  };
  struct NewName {
    Fd directory;  // in the copy
    std::string hidden;
    std::string name;
  };

  std::set<std::pair<int, std::string>> take_changed_names();
  void follow(const SharedDirectory& shared, const std::string& name, std::vector<Bind>& added,
              std::vector<Bind>& replaced);

  const std::vector<StoredRoot> roots_;
  Fd events_;
  std::map<int, SharedDirectory> directories_;  // by watch
  std::vector<NewName> pending_;
  std::size_t shown_ = 0;
};

}  // namespace ferry::image::local
