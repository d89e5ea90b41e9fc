#include "image/files/contents.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/fd.h"
#include "image/threads/clocks.h"
#include "image/wire.h"

namespace ferry::image {
namespace {

// Each block follows its offset. None ends the file.
using Offset = std::optional<off_t>;

Offset next_data(int file, off_t from, off_t size) {
  off_t offset = lseek(file, from, SEEK_DATA);
  if (offset < 0 && errno != ENXIO) offset = lseek(file, from, SEEK_SET);  // it knows no holes
  return offset >= 0 && offset < size ? Offset(offset) : std::nullopt;
}

}  // namespace

Result<> send_contents(Stream& stream, int file, std::uint64_t size, const std::string& name) {
  Bytes buffer;
  for (Offset offset = 0; (offset = next_data(file, *offset, static_cast<off_t>(size)));) {
    buffer.resize(std::min(block_bytes_max, size - *offset));
    if (const auto read = read_exactly(file, buffer); !read) {
      return fail("{}: {}", name, read.error().message);
    }
    FERRY_TRY(send_message(stream, offset));
    FERRY_TRY(send_block(stream, buffer));
    *offset += std::ssize(buffer);
  }
  return send_message(stream, Offset());
}

Result<> receive_contents(Stream& stream, int file, const Stamp& stamp, const std::string& name) {
  if (ftruncate(file, static_cast<off_t>(stamp.size)) != 0)
    return fail_errno("cannot store {}", name);
  Bytes buffer;
  while (const Offset offset = FERRY_TRY(receive_message<Offset>(stream))) {
    const ByteView bytes = FERRY_TRY(receive_block(stream, buffer));
    if (lseek(file, *offset, SEEK_SET) < 0) return fail_errno("cannot store {}", name);
    if (const auto written = write_all(file, bytes); !written) {
      return fail("cannot store {}: {}", name, std::strerror(written.error().error_number));
    }
  }
  const std::array<timespec, 2> times{{{0, UTIME_OMIT}, to_timespec(stamp.modified)}};
  futimens(file, times.data());
  return {};
}

}  // namespace ferry::image
