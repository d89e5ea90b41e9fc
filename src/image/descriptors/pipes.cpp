#include "image/descriptors/pipes.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <algorithm>

#include "base/pipe.h"
#include "image/borrow.h"
#include "image/descriptors/socket_state.h"

namespace ferry::image {
namespace {

bool has_other_end(const FdInfo& seen, const std::vector<FdInfo>& all) {
  if ((seen.flags & O_ACCMODE) == O_RDWR) return true;
  return std::ranges::any_of(all, [&](const FdInfo& other) {
    return other.name == seen.name && (other.flags & O_ACCMODE) != (seen.flags & O_ACCMODE);
  });
}

bool other_end_is_closed(int end) {
  pollfd state{end};
  return poll(&state, 1, 0) == 1;
}

// Only a writing end has the flag for packets. A read ends with a packet, and discards its rest.
Result<bool> holds_packets(int read_end, int count) {
  if (count < 2) return false;
  const Pipe copy = FERRY_TRY(copy_pipe(read_end, count));
  Bytes bytes(count - 1);
  return read(copy.read_end.get(), bytes.data(), bytes.size()) != count - 1 ||
         unread_bytes(copy.read_end.get()) != 1;
}

}  // namespace

Result<> check_other_end(const FdInfo& seen, const std::vector<FdInfo>& all) {
  if (has_other_end(seen, all)) return {};
  const Fd end = FERRY_TRY(borrow(seen.pidfd, seen.number));
  if (other_end_is_closed(end.get())) return {};
  return fail("it has a pipe to a process outside the rank (descriptor {})", seen.number);
}

Result<Target> capture_pipe(const FdInfo& seen, const std::vector<FdInfo>& all, bool frozen) {
  // In a running tree the other end may be with a process that has only just started.
  if (frozen) FERRY_TRY(check_other_end(seen, all));
  return FERRY_TRY(read_pipe_end(seen, frozen));
}

Result<PipeEnd> read_pipe_end(const FdInfo& seen, bool frozen) {
  const Fd end = FERRY_TRY(borrow(seen.pidfd, seen.number));
  // A running process that waits in splice() keeps the pipe locked, and this would wait with it.
  PipeEnd pipe{seen.status.st_ino, frozen ? fcntl(end.get(), F_GETPIPE_SZ) : 0};
  if (frozen && (seen.flags & O_ACCMODE) != O_WRONLY)
    pipe.unread = FERRY_TRY(peek_into_pipe(end.get()));
  if ((seen.flags & O_DIRECT) != 0 ||
      FERRY_TRY(holds_packets(end.get(), static_cast<int>(pipe.unread.size()))))
    return fail("it has a pipe in packet mode (descriptor {})", seen.number);
  return pipe;
}

Result<Fd> PipeMaker::open(const PipeEnd& end, int flags) {
  Pipe& pipe = pipes_[end.pipe];
  if (!pipe.read_end) pipe = FERRY_TRY(make_pipe_of(end.capacity));
  if (std::ssize(end.unread) > end.capacity) return fail("the image's pipes are malformed");
  int filled = 0;  // by an earlier descriptor of the reading end
  ioctl(pipe.read_end.get(), FIONREAD, &filled);
  if (filled == 0) FERRY_TRY(write_all(pipe.write_end.get(), end.unread));
  return open_file(fmt::format("/proc/self/fd/{}", pipe.read_end.get()), flags);
}

}  // namespace ferry::image
