#include "image/home/shared_blocks.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>

#include <array>
#include <new>

#include "image/home/open_way.h"
#include "image/local/blocks.h"
#include "image/local/paths.h"
#include "image/local/status.h"
#include "image/proc.h"
#include "image/wire.h"

namespace ferry::image::home {
namespace {

Fd open_for_blocks(int top, const std::string& path) {
  const OpenWay way(top, local::directory_of(path), X_OK);
  const Fd place = local::open_below(top, path, O_PATH);
  if (!S_ISREG(local::status_at(place.get(), "").value_or(local::Status()).mode)) return {};
  Fd file = open_file(path_to(place.get()), O_RDONLY | O_NONBLOCK).value_or(Fd());
  keep_access_time(file.get());
  return file;
}

void share_range(int holder, int file, std::uint64_t offset, std::uint64_t bytes) {
  constexpr std::size_t request_bytes = sizeof(file_dedupe_range) + sizeof(file_dedupe_range_info);
  alignas(file_dedupe_range) std::array<std::byte, request_bytes> room{};
  auto* const request = new (room.data()) file_dedupe_range;
  request->src_offset = offset;
  request->src_length = bytes;
  request->dest_count = 1;
  request->reserved1 = request->reserved2 = 0;
  request->info[0] = {.dest_fd = file, .dest_offset = offset};
  ioctl(holder, FIDEDUPERANGE, request);
}

}  // namespace

void SharedBlocks::share_written(int file, off_t offset, ByteView bytes) const {
  if (const auto holder = holders_.find({offset, digest_of(bytes)}); holder != holders_.end())
    share_range(std::apply(open_for_blocks, files_[holder->second]).get(), file, offset,
                bytes.size());
}

void SharedBlocks::read(int top, const std::string& path, bool shares) {
  const Fd file = open_for_blocks(top, path);
  const auto size =
      static_cast<off_t>(local::status_at(file.get(), "").value_or(local::Status()).size);
  const std::size_t own = files_.size();
  files_.emplace_back(top, path);
  std::pair<std::size_t, Fd> last{own, Fd()};
  for (const auto& [offset, digest] :
       local::digest_blocks(file.get(), {0, size}, path).value_or(local::BlockDigests())) {
    const std::size_t holder = holders_.try_emplace({offset, digest.contents}, own).first->second;
    if (!shares || holder == own) continue;
    if (last.first != holder) last = {holder, std::apply(open_for_blocks, files_[holder])};
    share_range(last.second.get(), file.get(), offset, std::min(local::block_bytes, size - offset));
  }
}

}  // namespace ferry::image::home
