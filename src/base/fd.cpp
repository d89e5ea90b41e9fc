#include "base/fd.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>

#include "base/check.h"

namespace ferry {
namespace {

// After a failed read or write: waits if the descriptor is not ready, and returns whether to try
// again.
bool wait_to_retry(int fd, short events) {
  if (errno != EAGAIN) return errno == EINTR;
  pollfd wanted{.fd = fd, .events = events};
  return poll(&wanted, 1, -1) >= 0 || errno == EINTR;
}

Result<std::size_t> read_some(int fd, MutableByteView bytes) {
  for (;;) {
    const ssize_t count = read(fd, bytes.data(), bytes.size());
    if (count >= 0) return static_cast<std::size_t>(count);
    if (!wait_to_retry(fd, POLLIN)) return fail_errno("cannot read");
  }
}

rlimit descriptor_limits() {
  rlimit limits{};
  getrlimit(RLIMIT_NOFILE, &limits);
  return limits;
}

}  // namespace

void Fd::reset(int number) {
  if (number_ >= 0) close(number_);
  number_ = number;
}

Result<Fd> open_file(const std::string& path, int flags, int mode) {
  Fd file(open(path.c_str(), flags | O_CLOEXEC, mode));
  if (!file) return fail_errno("cannot open {}", path);
  return file;
}

Result<Pipe> make_pipe() {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return fail_errno("cannot make a pipe");
  return Pipe{Fd(ends[0]), Fd(ends[1])};
}

Result<std::pair<Fd, Fd>> make_socket_pair(int type) {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, type | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return fail_errno("cannot make a socket pair");
  }
  return std::pair(Fd(ends[0]), Fd(ends[1]));
}

void set_nonblocking(int fd) {
  const int outcome = fcntl(fd, F_SETFL, fcntl(fd, F_GETFL) | O_NONBLOCK);
  FERRY_CHECK(outcome == 0);
}

void raise_descriptor_limit() {
  first_descriptor_limit();
  set_descriptor_limit(RLIM_INFINITY);
}

std::uint64_t first_descriptor_limit() {
  static const rlim_t first = descriptor_limits().rlim_cur;
  return first;
}

void set_descriptor_limit(std::uint64_t limit) {
  rlimit limits = descriptor_limits();
  limits.rlim_cur = std::min(limit, limits.rlim_max);
  setrlimit(RLIMIT_NOFILE, &limits);
}

Result<> write_all(int fd, ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t count = write(fd, bytes.data(), bytes.size());
    if (count >= 0) {
      bytes = bytes.subspan(count);
    } else if (!wait_to_retry(fd, POLLOUT)) {
      return fail_errno("cannot write");
    }
  }
  return {};
}

Result<> read_exactly(int fd, MutableByteView bytes) {
  while (!bytes.empty()) {
    const std::size_t count = FERRY_TRY(read_some(fd, bytes));
    if (count == 0) return fail("the input ended {} bytes early", bytes.size());
    bytes = bytes.subspan(count);
  }
  return {};
}

Result<std::string> read_to_end(int fd, std::size_t enough) {
  std::string text;
  std::array<std::byte, 16 * kibibyte> block;
  while (const std::size_t count = FERRY_TRY(read_some(fd, block))) {
    text += as_text(std::span(block).first(count));
    if (text.size() > enough) break;
  }
  return text;
}

Result<std::string> read_file(const std::string& path) {
  const Fd file = FERRY_TRY(open_file(path, O_RDONLY));
  auto text = read_to_end(file.get());
  if (!text) return fail("{}: {}", path, text.error().message);
  return text;
}

}  // namespace ferry
