#include "image/descriptors/named_connection.h"

#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>

#include "image/descriptors/socket_names.h"
#include "image/files/notes.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

Address place_address(Calls& calls, const std::string& path) {
  sockaddr_un name{.sun_family = AF_UNIX};
  std::ranges::copy(path, name.sun_path);
  return calls.place(name);
}

Result<> listen_in(SocketOwner server, const Fd& listener, const std::string& path) {
  Calls calls(server.tracee);
  const int number = FERRY_TRY(server.fd_passer.pass(calls, listener.get()));
  const std::string purpose = "listen again on " + path;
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

}  // namespace

Result<std::pair<Fd, Fd>> make_named_connection(const std::string& path, int type,
                                                SocketOwner server, SocketOwner client) {
  if (path.size() > sizeof sockaddr_un::sun_path) return fail("the image's sockets are malformed");
  const Fd listener(socket(AF_UNIX, type | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  Fd caller(socket(AF_UNIX, type | SOCK_CLOEXEC, 0));
  if (!listener || !caller) return fail_errno("cannot make a socket for {}", path);
  const int pid = server.tracee.pid();
  const std::string aside = FERRY_TRY(bind_aside(listener.get(), pid, path, guest_mount));
  FERRY_TRY(listen_in(server, listener, aside));
  FERRY_TRY(connect_in(client, caller, aside));
  unlink(seen_by(pid, aside).c_str());
  Fd accepted(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
  if (!accepted) return fail_errno("cannot connect again through {}", path);
  return std::pair(std::move(caller), std::move(accepted));
}

}  // namespace ferry::image
