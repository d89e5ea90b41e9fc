#include "image/descriptors/named_connection.h"

#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <ranges>

#include "base/random.h"
#include "image/descriptors/socket_names.h"
#include "image/descriptors/socket_state.h"
#include "image/files/notes.h"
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

Address place_address(Calls& calls, const std::string& path) {
  sockaddr_un name{.sun_family = AF_UNIX};
  std::ranges::copy(path, name.sun_path);
  return calls.place(name);
}

Result<> listen_in(SocketOwner server, const Fd& listener, const std::string& path, Calls& calls,
                   bool is_bound) {
  const int number = FERRY_TRY(server.fd_passer.pass(calls, listener.get()));
  const std::string purpose = "listen again on " + path;
  if (!is_bound)
    calls.add(purpose, SYS_bind, number, place_address(calls, path), sizeof(sockaddr_un));
  calls.add(purpose, SYS_chmod, calls.place_text(path), S_IRWXU);  // whatever the umask
  calls.add(purpose, SYS_listen, number, 1);
  server.fd_passer.close(calls, number);
  FERRY_TRY(calls.run());
  return {};
}

Result<> connect_in(SocketOwner client, const Fd& caller, const std::string& path) {
  Calls calls(client.tracee);
  const int number = FERRY_TRY(client.fd_passer.pass(calls, caller.get()));
  calls.add("connect again through " + path, SYS_connect, number, place_address(calls, path),
            sizeof(sockaddr_un));
  client.fd_passer.close(calls, number);
  FERRY_TRY(calls.run());
  return {};
}

// Only the new processes see the scratch directory, so the name is free to use for a moment.
Result<> call_in_place(SocketOwner server, const Fd& listener, SocketOwner client, const Fd& caller,
                       const std::string& path) {
  Calls calls(server.tracee);
  const std::vector<std::string> missing = missing_directories(server.tracee.pid(), path);
  for (const std::string& directory : missing)
    calls.attempt(SYS_mkdir, calls.place_text(directory), S_IRWXU);
  const Address own = calls.place_text(path);
  const Address aside = calls.place_text(
      fmt::format("{}/.ferry-{:x}", path.substr(0, path.rfind('/')), random_number()));
  calls.attempt(SYS_rename, own, aside);
  FERRY_TRY(listen_in(server, listener, path, calls, /*is_bound=*/false));
  FERRY_TRY(connect_in(client, caller, path));
  calls.add("remove " + path, SYS_unlink, own);
  calls.attempt(SYS_rename, aside, own);
  for (const std::string& directory : std::views::reverse(missing))
    calls.attempt(SYS_rmdir, calls.place_text(directory));
  FERRY_TRY(calls.run());
  return {};
}

// Any other name may still be that of the source's socket.
Result<> call_aside(SocketOwner server, const Fd& listener, SocketOwner client, const Fd& caller,
                    const std::string& path) {
  const int pid = server.tracee.pid();
  const std::string aside = FERRY_TRY(bind_aside(listener.get(), pid, path, guest_mount));
  Calls calls(server.tracee);
  FERRY_TRY(listen_in(server, listener, aside, calls, /*is_bound=*/true));
  FERRY_TRY(connect_in(client, caller, aside));
  unlink(seen_by(pid, aside).c_str());
  return {};
}

}  // namespace

Result<std::pair<Fd, Fd>> make_named_connection(const std::string& path, int type,
                                                SocketOwner server, SocketOwner client) {
  if (path.size() > sizeof sockaddr_un::sun_path) return fail("the image's sockets are malformed");
  const Fd listener(socket(AF_UNIX, type | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  Fd caller(socket(AF_UNIX, type | SOCK_CLOEXEC, 0));
  if (!listener || !caller) return fail_errno("cannot make a socket for {}", path);
  FERRY_TRY(is_in_scratch(path) ? call_in_place(server, listener, client, caller, path)
                                : call_aside(server, listener, client, caller, path));
  Fd accepted(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
  if (!accepted) return fail_errno("cannot connect again through {}", path);
  return std::pair(std::move(caller), std::move(accepted));
}

}  // namespace ferry::image
