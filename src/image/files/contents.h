// A file's bytes on a stream. Holes stay holes.
#pragma once

#include "base/stream.h"
#include "image/files/file.h"

namespace ferry::image {

// A stretch of a file that is no hole.
struct Extent {
  off_t start = 0;
  off_t end = 0;

  off_t size() const { return end - start; }
};

// The first at or after `from`, in a file of that size. Empty if there is none.
Extent next_extent(int descriptor, off_t from, off_t size);

Result<> send_contents(Stream& stream, int descriptor, const File& file);

// Into an empty file, which gets the size and times of `file`.
Result<> receive_contents(Stream& stream, int descriptor, const File& file);

}  // namespace ferry::image
