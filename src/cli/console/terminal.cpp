#include "cli/console/terminal.h"

#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include "cli/console/error_stream.h"

namespace ferry::cli {
namespace {

// Returns how many bytes it wrote, which is fewer than all only if a file's disk is full.
Result<std::size_t> write_what_fits(int fd, ByteView bytes) {
  struct stat status{};
  if (fstat(fd, &status) != 0 || !S_ISREG(status.st_mode)) {
    FERRY_TRY(write_all(fd, bytes));
    return bytes.size();
  }
  std::size_t done = 0;
  while (done < bytes.size()) {
    const ssize_t count = write(fd, bytes.data() + done, bytes.size() - done);
    if (count >= 0) {
      done += count;
    } else if (errno == ENOSPC || errno == EDQUOT) {
      break;
    } else if (errno != EINTR && errno != EAGAIN) {
      return fail_errno("cannot write");
    }
  }
  return done;
}

}  // namespace

Result<Written> write_to_terminal(const std::vector<protocol::output::Printer::Text>& texts,
                                  std::size_t bytes_done) {
  std::size_t count = 0;
  for (const auto& text : texts) {
    pollfd room{.fd = text.is_error ? program_error_descriptor : STDOUT_FILENO, .events = POLLOUT};
    if (count > 0 && poll(&room, 1, 0) != 1) break;
    const std::size_t start = count == 0 ? bytes_done : 0;
    const Result<std::size_t> bytes = write_what_fits(room.fd, as_bytes(text.text).subspan(start));
    if (!bytes && count == 0) return tl::unexpected(bytes.error());
    if (!bytes) break;
    if (start + *bytes < text.text.size()) return Written{count, start + *bytes, true};
    ++count;
  }
  return Written{count};
}

}  // namespace ferry::cli
