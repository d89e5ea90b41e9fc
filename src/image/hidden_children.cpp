#include "image/hidden_children.h"

#include <map>
#include <mutex>

#include "image/proc.h"

namespace ferry::image {
namespace {

std::mutex visible_mutex;
std::map<int, std::vector<int>> visible_children;

}  // namespace

HiddenChildren::HiddenChildren(int pid) : pid_(pid) {
  std::vector<int> children = children_of(pid);
  const std::scoped_lock lock(visible_mutex);
  visible_children[pid] = std::move(children);
}

HiddenChildren::~HiddenChildren() {
  const std::scoped_lock lock(visible_mutex);
  visible_children.erase(pid_);
}

std::optional<std::vector<int>> HiddenChildren::visible_children_of(int pid) {
  const std::scoped_lock lock(visible_mutex);
  const auto found = visible_children.find(pid);
  return found != visible_children.end() ? std::optional(found->second) : std::nullopt;
}

}  // namespace ferry::image
