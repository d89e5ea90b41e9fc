#include "agent/daemon/closed_host.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <unistd.h>

#include "agent/boot.h"
#include "base/fd.h"
#include "image/descriptors/socket_state.h"

namespace ferry::agent {
namespace {

// The kernel gives a namespace's inode number to later ones, but never its cookie.
std::string path_of_mark() {
  const Fd any(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  return fmt::format("/run/ferry-closed-{:x}-{}", boot_number(),
                     image::option_of<std::uint64_t>(any.get(), SO_NETNS_COOKIE));
}

}  // namespace

Result<> close_host() {
  FERRY_TRY(open_file(path_of_mark(), O_WRONLY | O_CREAT));
  return {};
}

Result<> open_host() {
  const std::string path = path_of_mark();
  if (unlink(path.c_str()) == 0 || errno == ENOENT) return {};
  return fail_errno("cannot remove {}", path);
}

bool is_host_closed() {
  return access(path_of_mark().c_str(), F_OK) == 0;
}

}  // namespace ferry::agent
