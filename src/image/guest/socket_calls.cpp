// Preloaded into the program. Python's multiprocessing listens for its own workers in a private
// directory below TMPDIR, and only a socket in the scratch directory can move. So that is where it
// is bound, and the name that was asked for is a symbolic link to it.
#include <sys/socket.h>
#include <sys/un.h>

#include <cstddef>
#include <cstdlib>
#include <cstring>

#include "base/scratch_variable.h"
#include "image/guest/kept_errno.h"
#include "image/guest/next.h"
#include "image/guest/note_text.h"
#include "image/guest/owner_calls.h"

namespace ferry::image {
namespace {

using SocketPath = Text<sizeof(sockaddr_un::sun_path) - 1>;

// Empty for another family.
std::string_view path_in(const sockaddr* address, socklen_t size) {
  constexpr std::size_t start = offsetof(sockaddr_un, sun_path);
  if (address == nullptr || size <= start || size > sizeof(sockaddr_un) ||
      address->sa_family != AF_UNIX)
    return {};
  const char* const text = reinterpret_cast<const sockaddr_un*>(address)->sun_path;
  return {text, strnlen(text, size - start)};
}

bool is_for_workers(std::string_view name) {
  if (!name.starts_with('/') || name.starts_with(scratch_mount)) return false;
  const std::string_view directory = name.substr(0, name.rfind('/'));
  return directory.substr(directory.rfind('/') + 1).starts_with("pymp-");
}

bool bind_in_scratch(int socket, std::string_view name) {
  const KeptErrno kept;
  const char* const scratch = std::getenv(scratch_variable);
  if (scratch == nullptr || !std::string_view(scratch).starts_with(scratch_mount)) return false;
  const auto link = SocketPath().append("{}", name);
  const auto real =
      SocketPath().append("{}/{}/{:x}", scratch, runtime_directory_name, note_hash(name));
  if (link.view() != name || symlink(real.c_str(), link.c_str()) != 0) return false;
  syscall(SYS_mkdir, SocketPath().append("{}/{}", scratch, runtime_directory_name).c_str(),
          S_IRWXU);
  syscall(SYS_unlink, real.c_str());
  sockaddr_un address{.sun_family = AF_UNIX};
  std::ranges::copy(real.view(), address.sun_path);
  if (syscall(SYS_bind, socket, &address, sizeof address) == 0) return true;
  unlink(link.c_str());
  return false;
}

// No rank sees another's scratch directory. Returns a negated errno, or zero.
long connect_to_other_rank(int socket, std::string_view name) {
  SocketPath target;
  if (is_for_workers(name) && target.read_link(SocketPath().append("{}", name).c_str()))
    name = target.view();
  if (!name.starts_with(scratch_mount) || name.find(runtime_directory_name) == name.npos)
    return -ENOENT;
  return ask_about_process({keeper::OwnerCall::connect}, name, {}, socket);
}

}  // namespace
}  // namespace ferry::image

#pragma GCC visibility push(default)

int bind(int socket, const sockaddr* address, socklen_t size) noexcept {
  const std::string_view name = ferry::image::path_in(address, size);
  if (ferry::image::is_for_workers(name) && ferry::image::bind_in_scratch(socket, name)) return 0;
  return FERRY_NEXT(bind)(socket, address, size);
}

int connect(int socket, const sockaddr* address, socklen_t size) {
  const int result = FERRY_NEXT(connect)(socket, address, size);
  if (result == 0 || errno != ENOENT) return result;
  const std::string_view name = ferry::image::path_in(address, size);
  const long reply = ferry::image::connect_to_other_rank(socket, name);
  if (reply != 0) errno = static_cast<int>(-reply);
  return reply == 0 ? 0 : -1;
}

#pragma GCC visibility pop
