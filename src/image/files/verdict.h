// What the destination does about a file that the process knows by its path.
#pragma once

#include <vector>

#include "image/files/file.h"

namespace ferry::image {

struct FileList {
  std::string boot_id;  // the source's
  std::vector<File> files;
  std::vector<LeftCopy> left_copies;
};

enum class Verdict {
  same_file,   // both hosts see it
  equal_copy,  // this host has its own, and the process only reads it
  missing,     // so it travels
  left_copy,   // it travels, and replaces what it left here earlier
};

// An error if a different file is in the way, or this one cannot be put here.
Result<Verdict> judge(const File& file, const FileList& list);

// The nearest folder above `path` that exists, if the user may make files in it.
Result<std::string> writable_ancestor(const std::string& path);

}  // namespace ferry::image
