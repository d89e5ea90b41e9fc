// One name in a copy, for the tables that keep inode numbers and the order of listings.
#pragma once

#include "image/files/file_id.h"

namespace ferry::image::local {

struct CopiedFile {
  FileId source;    // the real numbers at the source
  FileTimes times;  // likewise
  FileId copy;
  Duration copy_modified{};
  std::string path;  // as the ranks see it
  bool is_working_directory = false;
  CopyDenial denial{};  // by its owner and rights at the source
  bool is_top = false;  // the directory of a root
};

}  // namespace ferry::image::local
