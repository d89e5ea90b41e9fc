#include "image/home/store_marks.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

namespace ferry::image::home {
namespace {

std::string path_of(const local::StoredRoot& root, StoreMark mark) {
  return root.file(mark == StoreMark::settled ? "settled" : "kept");
}

}  // namespace

// A directory that cannot be listed would fail the user's `tar`, `find` and `rm -r`.
Result<> set_mark(const local::StoredRoot& root, StoreMark mark) {
  FERRY_TRY(open_file(path_of(root, mark), O_WRONLY | O_CREAT));
  if (chmod(root.directory.c_str(), S_IRWXU) == 0) return {};
  return fail_errno("cannot open up {}", root.directory);
}

bool has_mark(const local::StoredRoot& root, StoreMark mark) {
  return access(path_of(root, mark).c_str(), F_OK) == 0;
}

}  // namespace ferry::image::home
