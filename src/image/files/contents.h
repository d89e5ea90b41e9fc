// A file's bytes on a stream. Holes stay holes.
#pragma once

#include "base/stream.h"
#include "image/files/file.h"

namespace ferry::image {

Result<> send_contents(Stream& stream, int file, std::uint64_t size, const std::string& name);

// Into an empty file, which gets the stamp's size and time. `name` is for errors.
Result<> receive_contents(Stream& stream, int file, const Stamp& stamp, const std::string& name);

}  // namespace ferry::image
