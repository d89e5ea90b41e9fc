#include "image/files/contents.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/fd.h"
#include "base/kernel_time.h"
#include "image/files/file_flags.h"
#include "image/files/reserved_space.h"
#include "image/files/sync.h"
#include "image/wire.h"

namespace ferry::image {
namespace {

// Each block follows its offset. An empty offset ends the file.
using Offset = std::optional<off_t>;

Result<> send_extent(Stream& stream, int descriptor, Extent extent, Bytes& buffer,
                     const std::string& name) {
  if (lseek(descriptor, extent.start, SEEK_SET) < 0) return fail_errno("cannot read {}", name);
  for (; extent.size() > 0; extent.start += std::ssize(buffer)) {
    buffer.resize(std::min<std::size_t>(block_bytes_max, extent.size()));
    if (const auto read = read_exactly(descriptor, buffer); !read)
      return fail("{}: {}", name, read.error().message);
    FERRY_TRY(send_message(stream, Offset(extent.start)));
    FERRY_TRY(send_block(stream, buffer));
  }
  return {};
}

// The reserved extents follow the blocks. An empty one is the last.
Result<> receive_reserved(Stream& stream, int descriptor, const std::string& name) {
  for (;;) {
    const auto [start, end] = FERRY_TRY(receive_message<Extent>(stream));
    if (start < 0 || end <= start) return {};
    if (fallocate(descriptor, FALLOC_FL_KEEP_SIZE, start, end - start) != 0 && errno != EOPNOTSUPP)
      return fail_errno("cannot store {}", name);
  }
}

}  // namespace

Extent next_extent(int descriptor, off_t from, off_t size) {
  const off_t start = lseek(descriptor, from, SEEK_DATA);
  if (start < 0) return {errno == ENXIO ? size : from, size};  // or the file system has no holes
  const off_t end = lseek(descriptor, start, SEEK_HOLE);
  return {std::min(start, size), end > start ? std::min(end, size) : size};
}

Result<> send_contents(Stream& stream, int descriptor, const File& file,
                       const AcceptedLosses& accepted) {
  keep_access_time(descriptor);
  const auto size = static_cast<off_t>(file.stamp.size);
  Bytes buffer;
  for (Extent extent; (extent = next_extent(descriptor, extent.end, size)).size() > 0;)
    FERRY_TRY(send_extent(stream, descriptor, extent, buffer, file.path));
  FERRY_TRY(send_message(stream, Offset()));
  for (const Extent extent : reserved_extents(descriptor)) FERRY_TRY(send_message(stream, extent));
  FERRY_TRY(check_reserved_space(descriptor, file.path, accepted));
  return send_message(stream, Extent());
}

Result<> receive_contents(Stream& stream, int descriptor, const File& file) {
  prepare_flags(descriptor, file.metadata.flags);
  if (ftruncate(descriptor, static_cast<off_t>(file.stamp.size)) != 0)
    return fail_errno("cannot store {}", file.path);
  Bytes buffer;
  const bool is_named = file.kind == FileKind::named;
  const bool networked = is_networked(descriptor);
  WriteBehind behind(descriptor);
  while (const Offset offset = FERRY_TRY(receive_message<Offset>(stream))) {
    const ByteView bytes = FERRY_TRY(receive_block(stream, buffer));
    if (lseek(descriptor, *offset, SEEK_SET) < 0) return fail_errno("cannot store {}", file.path);
    if (const auto written = write_all(descriptor, bytes); !written)
      return fail("cannot store {}: {}", file.path, std::strerror(written.error().error_number));
    if ((is_named || networked) && !behind.add(bytes.size()))
      return fail_errno("cannot store {}", file.path);
  }
  // A file server reports a full disk or quota only now.
  if (networked ? fsync(descriptor) != 0 : is_named && !behind.start())
    return fail_errno("cannot store {}", file.path);
  FERRY_TRY(receive_reserved(stream, descriptor, file.path));
  const std::array times{to_timespec(file.accessed), to_timespec(file.stamp.modified)};
  if (futimens(descriptor, times.data()) == 0) return {};
  return fail_errno("cannot set the times of {}", file.path);
}

}  // namespace ferry::image
