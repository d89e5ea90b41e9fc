#include "base/pipe.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <termios.h>

#include <array>
#include <climits>

namespace ferry {

Result<Pipe> make_pipe_of(int capacity_bytes) {
  Pipe pipe = FERRY_TRY(make_pipe());
  if (fcntl(pipe.write_end.get(), F_SETPIPE_SZ, capacity_bytes) < 0) {
    return fail_errno("cannot make a pipe of {} bytes (see sysctl fs.pipe-user-pages-soft)",
                      capacity_bytes);
  }
  return pipe;
}

Result<Pipe> make_terminal() {
  Fd master = FERRY_TRY(open_file("/dev/ptmx", O_RDWR | O_NOCTTY));
  std::array<char, PATH_MAX> name{};
  if (unlockpt(master.get()) != 0 || ptsname_r(master.get(), name.data(), name.size()) != 0)
    return fail_errno("cannot name a terminal");
  // TIOCGPTPEER would leave O_CLOEXEC among the open file's flags, and a move would then set it.
  Fd slave = FERRY_TRY(open_file(name.data(), O_RDWR | O_NOCTTY));
  termios settings{};
  if (tcgetattr(slave.get(), &settings) != 0) return fail_errno("cannot open a terminal");
  cfmakeraw(&settings);
  if (tcsetattr(slave.get(), TCSANOW, &settings) != 0)
    return fail_errno("cannot set a terminal up");
  return Pipe{.read_end = std::move(master), .write_end = std::move(slave)};
}

bool has_writer(const Fd& read_end) {
  pollfd hang_up{.fd = read_end.get()};
  return read_end && poll(&hang_up, 1, 0) != 1;
}

Result<Pipe> copy_pipe(int read_end, int count) {
  // The kernel refuses large pipes to a user with many pipes open. A small pipe may still be
  // enough.
  auto large = make_pipe_of(fcntl(read_end, F_GETPIPE_SZ));
  Pipe copy = FERRY_TRY(large ? std::move(large) : make_pipe());
  if (tee(read_end, copy.write_end.get(), count, SPLICE_F_NONBLOCK) != count) {
    return fail("cannot copy the {} bytes that wait in a pipe", count);
  }
  return copy;
}

Result<Bytes> peek_into_pipe(int read_end) {
  int count = 0;
  if (ioctl(read_end, FIONREAD, &count) != 0) return fail_errno("cannot look into a pipe");
  Bytes bytes(count);
  if (count == 0) return bytes;
  const Pipe copy = FERRY_TRY(copy_pipe(read_end, count));
  FERRY_TRY(read_exactly(copy.read_end.get(), bytes));
  return bytes;
}

}  // namespace ferry
