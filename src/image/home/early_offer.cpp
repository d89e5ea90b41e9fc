#include "image/home/early_offer.h"

#include "image/local/blocks.h"

namespace ferry::image::home {
namespace {

using local::FileState;

// From a look until the end of the file's transfer.
constexpr std::uint64_t slow_growth_bytes_max = mebibyte;

using OpenOffered = std::function<Result<Fd>()>;

// The file is open only while a block is read, so no wait for the network keeps its room. Gives the
// digest of what it has read, or none if the file has gone.
Result<std::optional<std::uint64_t>> read_offered(
    const OfferedFile& file, const OpenOffered& open,
    const std::function<Result<>(const local::Block&)>& visit) {
  const auto size = static_cast<off_t>(file.state.size);
  local::BlockDigests digests;
  for (off_t at = 0; at < size; at += local::block_bytes) {
    Result<Fd> opened = open();
    if (!opened) return std::nullopt;
    const Extent data = next_extent(opened->get(), at, size);
    if (data.size() <= 0) break;
    at = data.start / local::block_bytes * local::block_bytes;
    std::optional<local::Block> read;
    FERRY_TRY(local::read_blocks(opened->get(), {at, std::min(at + local::block_bytes, size)},
                                 file.path, [&](const local::Block& block) -> Result<> {
                                   read = block;
                                   return {};
                                 }));
    opened = Fd();
    if (!read) continue;
    digests[at] = read->digest;
    FERRY_TRY(visit(*read));
  }
  return local::digest_of_contents(digests);
}

// Only an equal time of change proves that nothing was written, and only if the holder has had no
// doubt of that time. Otherwise two readings must agree. The file then had those very contents at
// some moment between them.
Result<Progress> judge_reading(const OfferedFile& file, const OpenOffered& open,
                               std::uint64_t digest) {
  const auto look = [&] { return progress_of(open().value_or(Fd()).get(), file.state); };
  const Progress progress = look();
  if (progress >= Progress::changing) return progress;
  if (file.has_digest) return digest == file.state.contents_digest ? progress : Progress::changing;
  const auto now = local::status_at(open().value_or(Fd()).get(), "");
  if (now && now->times.changed == file.state.changed) return progress;
  const auto again = FERRY_TRY(read_offered(file, open, [](const auto&) { return Result<>(); }));
  return std::max(look(), again == digest ? progress : Progress::changing);
}

}  // namespace

Progress progress_of(int place, const FileState& offered) {
  const std::optional<local::Status> status = local::status_at(place, "");
  if (!status) return Progress::gone;
  const FileState now = local::state_of(*status, {}, 0);
  if (identity_of(now) != identity_of(offered)) return Progress::gone;
  if (looks_like(now, offered)) return Progress::resting;
  if (now.size <= offered.size) return Progress::changing;
  return now.size - offered.size <= slow_growth_bytes_max ? Progress::growing_slowly
                                                          : Progress::growing;
}

Result<> send_early_contents(Stream& stream, const OfferedFile& file, const OpenOffered& open) {
  const auto send = [&](const local::Block& block) -> Result<> {
    for (const Extent& data : block.data) {
      FERRY_TRY(send_message(stream, std::optional(data.start)));
      FERRY_TRY(send_block(stream, block.bytes.subspan(data.start - block.offset, data.size())));
    }
    return {};
  };
  const std::optional<std::uint64_t> digest = FERRY_TRY(read_offered(file, open, send));
  FERRY_TRY(send_message(stream, std::optional<off_t>()));
  if (!digest) return send_message(stream, Progress::gone);
  return send_message(stream, FERRY_TRY(judge_reading(file, open, *digest)));
}

// After a write has failed, the rest is only read, and that error comes last.
Result<Progress> receive_early_contents(Stream& stream, const OfferedFile& file, int draft) {
  Result<> written;
  Bytes buffer;
  while (const auto offset = FERRY_TRY(receive_message<std::optional<off_t>>(stream))) {
    const ByteView block = FERRY_TRY(receive_block(stream, buffer));
    if (written && lseek(draft, *offset, SEEK_SET) < 0) written = fail_errno("cannot write it");
    if (written) written = write_all(draft, block);
    if (!written) std::ignore = ftruncate(draft, 0);  // the script may need that room
  }
  const auto progress = FERRY_TRY(receive_message<Progress>(stream));
  FERRY_TRY(std::move(written));
  if (ftruncate(draft, static_cast<off_t>(file.state.size)) != 0)
    return fail_errno("cannot write it");
  return progress;
}

}  // namespace ferry::image::home
