#include "image/local/readable_copy.h"

#include <fcntl.h>
#include <unistd.h>

#include "image/local/guarded.h"
#include "image/local/paths.h"

namespace ferry::image::local {

Result<std::unique_ptr<ReadableCopy>> ReadableCopy::open(const StoredRoot& root) {
  auto copy = std::make_unique<ReadableCopy>();
  copy->top_ = FERRY_TRY(open_guarded(root.tree(), O_PATH | O_DIRECTORY));
  if (geteuid() != 0) copy->open_up(".");
  copy->tree_ = FERRY_TRY(walk(copy->top(), rules_for(root)));
  const auto restore_mode = [&](Status& status) {
    if (copy->modes_.contains(status.id)) status.mode = copy->modes_.at(status.id);
  };
  for (Directory& directory : copy->tree_) {
    restore_mode(directory.status);
    for (Entry& entry : directory.entries) restore_mode(entry.status);
  }
  return copy;
}

ReadableCopy::~ReadableCopy() {
  for (auto each = opened_.rbegin(); each != opened_.rend(); ++each)
    std::ignore = fchmodat(top(), each->first.c_str(), each->second & ALLPERMS, 0);
}

void ReadableCopy::open_up(const std::string& path) {
  const Status status = status_at(top(), path).value_or(Status());
  if (!S_ISDIR(status.mode) && !S_ISREG(status.mode)) return;
  const mode_t needed = S_ISDIR(status.mode) ? S_IRUSR | S_IXUSR : S_IRUSR;
  if ((status.mode & needed) != needed &&
      fchmodat(top(), path.c_str(), (status.mode & ALLPERMS) | needed, 0) == 0) {
    modes_[status.id] = status.mode;
    opened_.emplace_back(path, status.mode);
  }
  if (!S_ISDIR(status.mode)) return;
  const auto names = list_names(open_below(top(), path, O_RDONLY | O_DIRECTORY).get());
  for (const Name& name : names.value_or(std::vector<Name>())) open_up(joined(path, name.text));
}

}  // namespace ferry::image::local
