#include "image/descriptors/named_connection.h"

#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <algorithm>
#include <ranges>

#include "base/random.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

// The outermost comes first.
std::vector<std::string> missing_directories(int pid, const std::string& path) {
  std::vector<std::string> missing;
  for (std::size_t end = path.find('/', 1); end != path.npos; end = path.find('/', end + 1)) {
    struct stat status{};
    if (stat(seen_by(pid, path.substr(0, end)).c_str(), &status) != 0)
      missing.push_back(path.substr(0, end));
  }
  return missing;
}

void add_connecting(Calls& calls, const std::string& path, int listener, int caller) {
  sockaddr_un name{.sun_family = AF_UNIX};
  std::ranges::copy(path, name.sun_path);
  const Address address = calls.place(name);
  const Address own = calls.place_text(path);
  const Address aside = calls.place_text(
      fmt::format("{}/.ferry-{:x}", path.substr(0, path.rfind('/')), random_number()));
  const std::string purpose = "connect again through " + path;
  calls.attempt(SYS_rename, own, aside);
  calls.add(purpose, SYS_bind, listener, address, sizeof name);
  calls.add(purpose, SYS_chmod, own, S_IRWXU);  // whatever the umask
  calls.add(purpose, SYS_listen, listener, 1);
  calls.add(purpose, SYS_connect, caller, address, sizeof name);
  calls.add(purpose, SYS_unlink, own);
  calls.attempt(SYS_rename, aside, own);
}

}  // namespace

Result<std::pair<Fd, Fd>> make_named_connection(const std::string& path, int type,
                                                Tracee& restore_target, FdPasser& fd_passer) {
  if (path.size() > sizeof sockaddr_un::sun_path) return fail("the image's sockets are malformed");
  const Fd listener(socket(AF_UNIX, type | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  Fd caller(socket(AF_UNIX, type | SOCK_CLOEXEC, 0));
  if (!listener || !caller) return fail_errno("cannot make a socket for {}", path);
  Calls calls(restore_target);
  const int its_listener = FERRY_TRY(fd_passer.pass(calls, listener.get()));
  const int its_caller = FERRY_TRY(fd_passer.pass(calls, caller.get()));
  const std::vector<std::string> missing = missing_directories(restore_target.pid(), path);
  for (const std::string& directory : missing)
    calls.attempt(SYS_mkdir, calls.place_text(directory), S_IRWXU);
  add_connecting(calls, path, its_listener, its_caller);
  for (const std::string& directory : std::views::reverse(missing))
    calls.attempt(SYS_rmdir, calls.place_text(directory));
  for (const int number : {its_listener, its_caller}) fd_passer.close(calls, number);
  FERRY_TRY(calls.run());
  Fd accepted(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
  if (!accepted) return fail_errno("cannot connect again through {}", path);
  return std::pair(std::move(caller), std::move(accepted));
}

}  // namespace ferry::image
