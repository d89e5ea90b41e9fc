#include "image/local/empty_copies.h"

#include <fcntl.h>

#include "image/files/file.h"
#include "image/local/guarded.h"

namespace ferry::image::local {

void EmptyCopies::watch(const StoredRoot& root) {
  if (!root.record.was_unused) return;
  const Fd top = open_guarded(root.tree(), O_PATH | O_DIRECTORY).value_or(Fd());
  const Result<Tree> tree = walk(top.get(), rules_for(root));
  if (!tree || !is_unused(*tree, Duration::max())) return;
  copies_.add_disk(root.tree());
  copies_.watch(root.tree(), root.tree(), *tree);
}

bool EmptyCopies::is_still_empty(const StoredRoot& root) const {
  return copies_.is_still_unused(root.tree());
}

// A disk that says that a file is gone has answered: the store is damaged.
bool EmptyCopies::has_failed(const StoredRoot& root) const {
  return is_still_empty(root) && !works_in_time([root] {
           const Result<std::string> origin = read_file(root.file("origin"));
           return (origin || is_missing(origin)) && directory_answers(root.tree());
         });
}

}  // namespace ferry::image::local
