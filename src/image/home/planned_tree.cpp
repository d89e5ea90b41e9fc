#include "image/home/planned_tree.h"

#include <linux/limits.h>

#include "image/local/paths.h"

namespace ferry::image::home {

using local::directory_of;
using local::joined;
using Kind = Step::Kind;

std::string Slot::path() const {
  if (parent == nullptr) return name == "." ? name : "";
  const std::string above = parent->path();
  return above.empty() ? above : joined(above, name);
}

Result<Slot*> PlannedTree::slot(const std::string& path) {
  if (path != ".") return child(*FERRY_TRY(slot(directory_of(path))), last_name_of(path));
  if (slots_.empty()) slots_.push_back({nullptr, path, path, FERRY_TRY(real_.stat(path))});
  return &slots_.front();
}

Result<Slot*> PlannedTree::child(Slot& parent, const std::string& name) {
  if (const auto known = parent.children.find(name); known != parent.children.end())
    return known->second;
  Slot found{&parent, name};
  if (parent.is_directory() && !parent.real_path.empty()) {
    found.real_path = joined(parent.real_path, name);
    found.file = FERRY_TRY(real_.stat(found.real_path));
    found.had_file = found.file.has_value();
  }
  return parent.children[name] = &slots_.emplace_back(std::move(found));
}

Result<const FileState*> PlannedTree::read(Slot& slot) const {
  if (slot.file && !slot.has_digests) slot.file = FERRY_TRY(real_.read(slot.real_path));
  slot.has_digests = true;
  return slot.file ? &*slot.file : nullptr;
}

Result<const FileState*> PlannedTree::read(const std::string& path) {
  return read(*FERRY_TRY(slot(path)));
}

Result<std::string> PlannedTree::second_name(const std::string& path, const std::string& tag,
                                             const std::function<bool(const FileState&)>& fits) {
  for (int number = 1;; ++number) {
    const std::string end = number == 1 ? "." + tag : fmt::format(".{}-{}", tag, number);
    const std::string name = last_name_of(path).substr(0, NAME_MAX - end.size()) + end;
    std::string candidate = joined(directory_of(path), name);
    const FileState* here = FERRY_TRY(read(candidate));
    if (here == nullptr || (fits && fits(*here))) return candidate;
  }
}

void PlannedTree::remove(Slot& slot) {
  steps_.push_back({Kind::remove, slot.path(), slot.real_path, slot.file});
  slot.file.reset();
}

void PlannedTree::rename(Slot& source, Slot& target) {
  steps_.push_back({Kind::rename, target.path(), source.path(), target.file, source.file});
  Slot& vacant = slots_.emplace_back(Slot{source.parent, source.name});
  source.parent->children[source.name] = &vacant;
  source.parent = std::exchange(target.parent, nullptr);
  source.name = target.name;
  source.parent->children[source.name] = &source;
}

void PlannedTree::link(const Slot& source, Slot& target) {
  steps_.push_back({Kind::link, target.path(), source.path(), target.file, source.file});
  target.real_path = source.real_path;
  target.file = source.file;
  target.has_digests = source.has_digests;
  target.before = source.before;
}

void PlannedTree::make(Slot& target, Step step, const FileState& result) {
  step.path = target.path();
  step.seen = std::exchange(target.file, result);
  target.made_by = steps_.size();
  steps_.push_back(std::move(step));
  target.real_path.clear();
  target.has_digests = true;
}

void PlannedTree::update(Slot& target, Step step, const FileState& result) {
  step.path = target.path();
  step.seen = std::exchange(target.file, result);
  target.is_rewritten |= step.kind == Kind::rewrite;
  if (S_ISDIR(result.mode) || updated_.insert(identity_of(result)).second)
    updates_.push_back(std::move(step));
}

// The links come last, when each source has its name.
void PlannedTree::link_instead(
    const std::vector<std::pair<const Slot*, Slot*>>& sources_and_targets) {
  for (const auto& [source, target] : sources_and_targets) {
    target->file = std::exchange(steps_[target->made_by], {}).seen;
    link(*source, *target);
  }
  std::erase_if(steps_, [](const Step& step) { return step.path.empty(); });
}

std::vector<Step> PlannedTree::take_steps() {
  std::ranges::move(updates_, std::back_inserter(steps_));
  return std::move(steps_);
}

}  // namespace ferry::image::home
