// Sends and receives a file's contents on a stream. Holes stay holes.
#pragma once

#include "base/loss.h"
#include "base/stream.h"
#include "image/files/file.h"

namespace ferry::image {

// A range of a file that has data.
struct Extent {
  off_t start = 0;
  off_t end = 0;

  off_t size() const { return end - start; }
};

// The first extent at or after `from`, in a file of that size. Empty if there is none.
Extent next_extent(int descriptor, off_t from, off_t size);

Result<> send_contents(Stream& stream, int descriptor, const File& file,
                       const AcceptedLosses& accepted);

// Into an empty file, which gets the size and times of `file`.
Result<> receive_contents(Stream& stream, int descriptor, const File& file);

}  // namespace ferry::image
