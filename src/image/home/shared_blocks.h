// Has XFS or btrfs keep once what several files have at the same offset, as a clone that was
// changed in part does. The kernel compares the bytes, so no file changes. A failure only costs
// room. All calls block.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/fd.h"

namespace ferry::image::home {

class SharedBlocks {
 public:
  // Later files may share the blocks of `path` below `top`, which must stay open.
  void offer(int top, const std::string& path) { read(top, path, false); }
  // Likewise, and it shares those of earlier files.
  void share(int top, const std::string& path) { read(top, path, true); }
  // For a block that has just arrived, since its file may not fit whole.
  void share_written(int file, off_t offset, ByteView bytes) const;

 private:
  void read(int top, const std::string& path, bool shares);

  std::vector<std::pair<int, std::string>> files_;
  std::map<std::pair<off_t, std::uint64_t>, std::size_t> holders_;  // by offset and digest
};

}  // namespace ferry::image::home
