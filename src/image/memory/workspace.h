// The buffers with which one thread sends or receives pages. To map and unmap them for each rank
// would hold up all other threads, so they are used again. They are freed once no thread has one.
#pragma once

#include <array>
#include <memory>
#include <optional>

#include "image/memory/compression.h"
#include "image/wire.h"

namespace ferry::image {

struct Workspace {
  // Some CPUs copy from a page three times as slowly if the target starts just after a page's
  // start.
  alignas(4096) std::array<std::byte, block_bytes_max> pages;
  Bytes received;
  std::optional<Compressor> compressor;
  std::optional<Decompressor> decompressor;
};

std::shared_ptr<Workspace> borrow_workspace();

}  // namespace ferry::image
