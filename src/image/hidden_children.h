// Keeps a helper that ferry forks in a stopped process out of children_of(). The host's other
// threads would otherwise count its memory, or report it as an obstacle.
#pragma once

#include <optional>
#include <vector>

namespace ferry::image {

// While this lives, the process seems to have only the children that it has now.
class HiddenChildren {
 public:
  explicit HiddenChildren(int pid);
  HiddenChildren(const HiddenChildren&) = delete;
  HiddenChildren& operator=(const HiddenChildren&) = delete;
  ~HiddenChildren();

  // Nothing if none of that process's children are hidden.
  static std::optional<std::vector<int>> visible_children_of(int pid);

 private:
  int pid_;
};

}  // namespace ferry::image
