// A regular file as blocks with digests, so that a later pass sends only those that have changed.
#pragma once

#include <functional>
#include <map>
#include <stop_token>

#include "image/files/contents.h"

namespace ferry::image::local {

constexpr off_t block_bytes = 256 * kibibyte;

struct BlockDigest {
  std::uint64_t contents = 0;  // zero if it has only zeros, whether they are holes or not
  std::uint64_t layout = 0;    // of the holes

  bool operator==(const BlockDigest&) const = default;
};

// By the block's offset. A block that is all hole is left out.
using BlockDigests = std::map<off_t, BlockDigest>;

struct Block {
  off_t offset = 0;
  ByteView bytes;            // with zeros in the holes
  std::vector<Extent> data;  // by offsets in the file
  BlockDigest digest;
};

// Is told of bytes that have just been written to a file.
using OnWritten = std::function<void(int file, off_t offset, ByteView bytes)>;

// Those with data in `range`, which starts at a block. What a file has lost meanwhile reads as
// zeros. An error calls the file `name`.
Result<> read_blocks(int file, Extent range, const std::string& name,
                     const std::function<Result<>(const Block&)>& visit,
                     const std::stop_token& cut = {});

Result<BlockDigests> digest_blocks(int file, Extent range, const std::string& name);

// The same on every file system.
std::uint64_t digest_of_contents(const BlockDigests& blocks);

}  // namespace ferry::image::local
