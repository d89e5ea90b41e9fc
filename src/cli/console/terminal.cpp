#include "cli/console/terminal.h"

#include <poll.h>
#include <unistd.h>

namespace ferry::cli {

Result<std::size_t> write_to_terminal(const std::vector<protocol::output::Printer::Text>& texts) {
  std::size_t count = 0;
  for (const auto& text : texts) {
    pollfd room{.fd = text.is_error ? STDERR_FILENO : STDOUT_FILENO, .events = POLLOUT};
    if (count > 0 && poll(&room, 1, 0) != 1) break;
    const Result<> written = write_all(room.fd, as_bytes(text.text));
    if (!written && count == 0) return tl::unexpected(written.error());
    if (!written) break;
    ++count;
  }
  return count;
}

}  // namespace ferry::cli
