#include "image/files/leftovers.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <vector>

#include "base/scratch_variable.h"

namespace ferry::image {
namespace {

namespace fs = std::filesystem;

// NFS does not know RENAME_NOREPLACE. Only a rename of the whole directory is safe there.
void move_to_free_name(const fs::path& from, const fs::path& to) {
  renameat2(AT_FDCWD, from.c_str(), AT_FDCWD, to.c_str(), RENAME_NOREPLACE);
}

void keep_leftovers(const fs::path& scratch, const fs::path& temporary) {
  std::error_code error;
  fs::remove_all(scratch / runtime_directory_name, error);
  std::vector<fs::path> left;
  for (fs::directory_iterator entry(scratch, error); !error && entry != decltype(entry)();
       entry.increment(error))
    left.push_back(entry->path());
  for (const fs::path& path : left) move_to_free_name(path, temporary / path.filename());
  const fs::path rest = temporary / ("ferry-left-" + scratch.filename().native());
  if (rmdir(scratch.c_str()) != 0) fs::rename(scratch, rest, error);
}

}  // namespace

void clear_scratch_directory(const fs::path& scratch, bool keep) {
  std::error_code ignored;
  if (keep) {
    keep_leftovers(scratch, scratch.parent_path().parent_path());
  } else {
    fs::remove_all(scratch, ignored);
  }
  rmdir(scratch.parent_path().c_str());
}

}  // namespace ferry::image
