#include "cli/console/standard_input.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <thread>

#include "base/random.h"
#include "base/timeouts/commands.h"

namespace ferry::cli {
namespace {

constexpr std::string_view terminal = "a terminal";

protocol::InputSource identify(int fd) {
  if (isatty(fd) != 0) return {std::string(terminal), std::string(terminal)};
  std::error_code ignored;
  const std::string name =
      std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", fd), ignored);
  struct stat file{};
  fstat(fd, &file);
  if (const off_t position = lseek(fd, 0, SEEK_CUR); S_ISREG(file.st_mode) && position >= 0) {
    // Each host has a device number of its own for a shared file system.
    const auto [seconds, nanoseconds] = file.st_mtim;
    return {name, fmt::format("{} {} {}.{}", file.st_ino, file.st_size, seconds, nanoseconds),
            position};
  }
  if (name.starts_with('/')) {
    // A named pipe loses its contents when its last reader closes it, so it never counts as the
    // same source.
    return {name, S_ISCHR(file.st_mode) ? name : std::to_string(random_number())};
  }
  return {S_ISSOCK(file.st_mode) ? "a socket" : "a pipe",
          name + read_file("/proc/sys/kernel/random/boot_id").value_or("")};
}

// A launcher names its input in the job's spec, and must still know it when the agents have
// started.
const protocol::InputSource& first_identity() {
  static const protocol::InputSource source = identify(STDIN_FILENO);
  return source;
}

}  // namespace

StandardInput::StandardInput() : source_(first_identity()) {}

void StandardInput::follow(const protocol::InputSource& source) {
  if (!source.origin || source.identity == source_.identity) return;
  auto file = open_file(source.name, O_RDONLY | O_NONBLOCK | O_NOCTTY);
  if (!file || identify(file->get()).identity != source.identity) return;
  reopened_ = std::move(*file);
  source_ = source;
}

protocol::InputSource StandardInput::describe(const protocol::output::InputProgress& known) const {
  if (known.source && known.source->identity == source_.identity) return *known.source;
  protocol::InputSource source = source_;
  if (source.origin) *source.origin -= static_cast<std::int64_t>(known.received);
  return source;
}

bool StandardInput::is_null_device() const {
  return source_.name == "/dev/null";
}

void StandardInput::await() const {
  for (;;) {
    pollfd wanted{.fd = fd(), .events = POLLIN};
    poll(&wanted, 1, -1);
    if (!is_in_background()) return;
    std::this_thread::sleep_for(timeouts::background_poll_interval);
  }
}

Result<Bytes> StandardInput::read(std::optional<std::int64_t> position) const {
  Bytes bytes(protocol::output::chunk_bytes_max);
  for (;; await()) {
    if (position && lseek(fd(), *position, SEEK_SET) < 0) return fail_errno("cannot seek");
    const ssize_t count = ::read(fd(), bytes.data(), bytes.size());
    // There is nothing to read from a directory, or from what nohup leaves as standard input.
    if (count < 0 && (errno == EBADF || errno == EISDIR)) return Bytes();
    if (count < 0 && errno != EAGAIN && errno != EINTR) {
      const auto failure = fail_errno("cannot read {}", source_.name);
      if (!is_in_background()) return failure;
    }
    if (count == 0 && source_.identity == terminal && isatty(fd()) == 0) {
      return fail("the terminal has gone");
    }
    if (count >= 0) return Bytes(bytes.begin(), bytes.begin() + count);
  }
}

int StandardInput::fd() const {
  return reopened_ ? reopened_.get() : STDIN_FILENO;
}

bool StandardInput::is_in_background() const {
  const pid_t foreground = tcgetpgrp(fd());
  return foreground > 0 && foreground != getpgrp();
}

}  // namespace ferry::cli
