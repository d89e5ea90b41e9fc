#include "image/descriptors/terminal.h"

#include <sys/ioctl.h>
#include <termios.h>

#include "image/borrow.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

struct Settings {
  termios modes;
  winsize size;
};

bool controls(const FdInfo& terminal) {
  constexpr std::size_t tty_nr = 7;
  const auto fields = read_stat(terminal.pid);
  return fields && fields->size() > tty_nr && (*fields)[tty_nr] == terminal.status.st_rdev;
}

}  // namespace

Result<TerminalSettings> capture_terminal(const FdInfo& seen) {
  if (controls(seen))
    return fail("it has made its output, {}, the controlling terminal of a session", seen.name);
  const Fd terminal = FERRY_TRY(borrow(seen.pidfd, seen.number));
  Settings settings{};
  if (tcgetattr(terminal.get(), &settings.modes) != 0 ||
      ioctl(terminal.get(), TIOCGWINSZ, &settings.size) != 0)
    return fail_errno("cannot read the settings of its terminal {}", seen.name);
  const ByteView bytes = std::as_bytes(std::span(&settings, 1));
  return TerminalSettings(bytes.begin(), bytes.end());
}

Result<> restore_terminal(const Fd& terminal, const TerminalSettings& bytes) {
  Settings settings{};
  if (bytes.size() != sizeof settings) return fail("the settings of its terminal are malformed");
  std::memcpy(&settings, bytes.data(), sizeof settings);
  if (tcsetattr(terminal.get(), TCSANOW, &settings.modes) == 0 &&
      ioctl(terminal.get(), TIOCSWINSZ, &settings.size) == 0)
    return {};
  return fail(
      "its output is a terminal, and the destination has none to give; see /dev/ptmx and "
      "kernel.pty.max");
}

}  // namespace ferry::image
