#include "image/local/blocks.h"

#include <unistd.h>

#include "base/hang_watch.h"
#include "image/wire.h"

namespace ferry::image::local {
namespace {

Result<> read_at(int file, off_t offset, MutableByteView room, const std::string& name) {
  while (!room.empty()) {
    const ssize_t count = pread(file, room.data(), room.size(), offset);
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) return fail_errno("cannot read {}", name);
    if (count == 0) break;
    offset += count;
    room = room.subspan(count);
  }
  std::ranges::fill(room, std::byte{});
  return {};
}

bool has_only_zeros(ByteView bytes) {
  return bytes.front() == std::byte{} &&
         std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0;
}

}  // namespace

Result<> read_blocks(int file, Extent range, const std::string& name,
                     const std::function<Result<>(const Block&)>& visit,
                     const std::stop_token& cut) {
  thread_local Bytes buffer(block_bytes);
  for (Extent extent = next_extent(file, range.start, range.end);
       extent.size() > 0 && !cut.stop_requested();) {
    FERRY_TRY(check_not_abandoned());
    Block block{.offset = extent.start / block_bytes * block_bytes};
    const off_t end = std::min(block.offset + block_bytes, range.end);
    while (extent.size() > 0 && extent.start < end) {
      block.data.push_back({extent.start, std::min(extent.end, end)});
      extent.start = block.data.back().end;
      if (extent.size() == 0 && extent.end < range.end)
        extent = next_extent(file, extent.end, range.end);
    }
    const MutableByteView room = std::span(buffer).first(end - block.offset);
    FERRY_TRY(read_at(file, block.offset, room, name));
    block.bytes = room;
    block.digest = {has_only_zeros(room) ? 0 : digest_of(room),
                    digest_of(std::as_bytes(std::span(block.data)))};
    FERRY_TRY(visit(block));
  }
  return {};
}

Result<BlockDigests> digest_blocks(int file, Extent range, const std::string& name) {
  BlockDigests digests;
  FERRY_TRY(read_blocks(file, range, name, [&](const Block& block) -> Result<> {
    digests.emplace_hint(digests.end(), block.offset, block.digest);
    return {};
  }));
  return digests;
}

std::uint64_t digest_of_contents(const BlockDigests& blocks) {
  std::uint64_t digest = 0;
  for (const auto& [offset, block] : blocks) {
    const std::array pair{static_cast<std::uint64_t>(offset), block.contents};
    if (block.contents != 0) digest = digest_of(std::as_bytes(std::span(pair)), digest);
  }
  return digest;
}

}  // namespace ferry::image::local
