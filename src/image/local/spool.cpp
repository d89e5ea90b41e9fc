#include "image/local/spool.h"

#include <fcntl.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include "base/random.h"
#include "image/local/seal.h"
#include "image/local/tree_sender.h"
#include "image/wire.h"

namespace ferry::image::local {

std::string make_hidden_name() {
  return mark_name("draft", random_number());
}

// A file system that has no limit gives its size as zero.
std::uint64_t free_bytes_at(int file) {
  struct statvfs disk{};
  if (fstatvfs(file, &disk) != 0) return 0;
  return disk.f_blocks == 0 ? UINT64_MAX : disk.f_bavail * disk.f_frsize;
}

Result<Spool> Spool::create(int directory, std::uint64_t growth_bytes,
                            std::uint64_t free_memory_bytes, std::string name) {
  Spool spool;
  const std::string hidden = make_hidden_name();
  spool.file_ = open_below(directory, hidden, O_RDWR | O_CREAT | O_EXCL, S_IRUSR | S_IWUSR);
  if (!spool.file_ || unlinkat(directory, hidden.c_str(), 0) != 0)
    return fail_errno("cannot make a file in {}", name);
  spool.name_ = std::move(name);
  spool.is_in_memory_ = is_in_memory(spool.file_.get());
  const std::uint64_t limit = spool.is_in_memory_ ? free_memory_bytes : UINT64_MAX;
  spool.room_bytes_ = std::min(free_bytes_at(spool.file_.get()), limit) / 4 * 3;
  spool.needed_bytes_ = growth_bytes;
  FERRY_TRY(spool.check_room(growth_bytes));  // which must pass through the spool
  return spool;
}

Result<> Spool::check_room(std::uint64_t bytes) const {
  if (needed_bytes_ + bytes <= room_bytes_) return {};
  return fail("its open files need {} bytes or more in {}, which can spare {}; make room{}",
              needed_bytes_ + bytes, name_, room_bytes_,
              is_in_memory_ ? " there and in memory" : "");
}

Result<> Spool::write(ByteView bytes) {
  FERRY_TRY(check_room(bytes.size()));
  needed_bytes_ += bytes.size();
  return write_all(file_.get(), bytes);
}

Result<> Spool::read(MutableByteView bytes) {
  if (pread(file_.get(), bytes.data(), bytes.size(), read_bytes_) != std::ssize(bytes))
    return fail("cannot read back what has arrived in {}", name_);
  read_bytes_ += std::ssize(bytes);
  return {};
}

Result<> Spool::fill_from(Stream& stream) {
  for (Bytes buffer;;) {
    const ByteView piece = FERRY_TRY(receive_block(stream, buffer));
    if (piece.empty()) return {};
    FERRY_TRY(write(piece));
  }
}

Result<> SpoolFeed::write(ByteView bytes) {
  while (!bytes.empty()) {
    const ByteView piece = bytes.first(std::min(bytes.size(), block_bytes_max));
    FERRY_TRY(send_block(stream_, piece));
    bytes = bytes.subspan(piece.size());
  }
  return {};
}

Result<> SpoolFeed::end() {
  return send_block(stream_, {});
}

}  // namespace ferry::image::local
