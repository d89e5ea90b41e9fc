#include "image/files/leftovers.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <cstdio>
#include <filesystem>
#include <vector>

#include "base/scratch_variable.h"

namespace ferry::image {
namespace {

namespace fs = std::filesystem;

// NFS does not know RENAME_NOREPLACE. Only a rename of the whole directory is safe there.
void publish(const fs::path& scratch, const fs::path& temporary) {
  std::error_code error;
  std::vector<fs::path> left;
  for (fs::directory_iterator entry(scratch, error); !error && entry != decltype(entry)();
       entry.increment(error))
    left.push_back(entry->path());
  for (const fs::path& path : left) {
    const fs::path to = temporary / path.filename();
    renameat2(AT_FDCWD, path.c_str(), AT_FDCWD, to.c_str(), RENAME_NOREPLACE);
  }
}

void keep(const fs::path& scratch, Leftovers fate, const fs::path& temporary) {
  std::error_code error;
  fs::remove_all(scratch / runtime_directory_name, error);
  if (fate == Leftovers::publish) publish(scratch, temporary);
  if (rmdir(scratch.c_str()) == 0) return;
  const fs::path rest = temporary / ("ferry-left-" + scratch.filename().native());
  fs::rename(scratch, rest, error);
}

}  // namespace

void clear_scratch_directory(const std::string& directory, Leftovers fate,
                             const std::string& temporary) {
  const fs::path scratch = directory;
  std::error_code ignored;
  if (fate == Leftovers::remove) {
    fs::remove_all(scratch, ignored);
  } else {
    keep(scratch, fate,
         temporary.empty() ? scratch.parent_path().parent_path() : fs::path(temporary));
  }
  rmdir(scratch.parent_path().c_str());
}

}  // namespace ferry::image
