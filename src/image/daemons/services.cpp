#include "image/daemons/services.h"

#include <linux/netlink.h>
#include <linux/sockios.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <sys/un.h>

#include <algorithm>
#include <array>

#include "image/proc.h"
#include "image/trace/remote_memory.h"

namespace ferry::image {
namespace {

// A peer's name is the one that the daemon has bound, and not the link that led to it.
constexpr std::string_view syslog_path = "/dev/log";
constexpr std::string_view journals_syslog_path = "/run/systemd/journal/dev-log";

// A path that ends in a slash stands for all below it.
constexpr auto known_paths = std::to_array<std::pair<std::string_view, Service>>({
    {syslog_path, Service::log},
    {journals_syslog_path, Service::log},
    {"/run/systemd/journal/socket", Service::log},
    {"/run/systemd/journal/syslog", Service::log},
    {"/var/lib/sss/pipes/nss", Service::reconnecting},
    {"/run/nscd/socket", Service::one_call},
    {"/run/nslcd/socket", Service::one_call},
    {"/run/systemd/userdb/", Service::one_call},
    {"/run/systemd/resolve/", Service::one_call},
    {"/run/dbus/system_bus_socket", Service::one_call},  // those two before systemd 247
});

Service service_at(std::string_view path) {
  if (path.starts_with("/var/run/")) path.remove_prefix(std::string_view("/var").size());
  for (const auto& [known, service] : known_paths) {
    if (known.ends_with('/') ? path.starts_with(known) : path == known) return service;
  }
  return Service::none;
}

bool leads_to_name_server(int socket) {
  constexpr std::uint16_t dns_port = 53;
  sockaddr_in6 peer{};  // both families have the port in one place
  socklen_t size = sizeof peer;
  return getpeername(socket, reinterpret_cast<sockaddr*>(&peer), &size) == 0 &&
         ntohs(peer.sin6_port) == dns_port;
}

// sssd's library sends, and then polls that one descriptor.
bool is_in_call_on(int pid, int thread, int number) {
  const std::string text = read_proc(pid, fmt::format("task/{}/syscall", thread)).value_or("");
  const auto words = words_of(text);
  if (words.size() <= 3) return false;  // it is in no call
  const std::uint64_t call = leading_number(words[0]);
  const std::uint64_t first = leading_number(words[1].substr(2), 16);
  if (call == SYS_sendto) return static_cast<int>(first) == number;
  if (call != SYS_poll && call != SYS_restart_syscall) return false;
  const Result<RemoteMemory> memory = RemoteMemory::open(pid);
  return memory && memory->load<pollfd>(first).value_or(pollfd{-1}).fd == number;
}

bool connect_to(int socket, std::string_view path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  path.copy(address.sun_path, sizeof address.sun_path - 1);
  return connect(socket, reinterpret_cast<sockaddr*>(&address), sizeof address) == 0;
}

}  // namespace

Service service_of(int socket) {
  const int family = option_of(socket, SO_DOMAIN);
  // getaddrinfo asks the kernel for the node's addresses.
  if ((family == AF_NETLINK && option_of(socket, SO_PROTOCOL) == NETLINK_ROUTE) ||
      ((family == AF_INET || family == AF_INET6) && leads_to_name_server(socket)))
    return Service::one_call;
  if (family != AF_UNIX || option_of(socket, SO_TYPE) == SOCK_SEQPACKET) return Service::none;
  if (const auto peer = unix_name(socket, getpeername)) return service_at(*peer);
  pollfd state{socket, POLLIN};
  poll(&state, 1, 0);
  const bool is_blank =
      unix_name(socket, getsockname) == "" && (state.revents & (POLLIN | POLLERR)) == 0;
  return is_blank ? Service::unconnected : Service::none;
}

bool awaits_answer(const BorrowedDescriptor& socket) {
  const Service service = service_of(socket.file.get());
  if (service != Service::reconnecting) return service == Service::one_call;
  int unsent = 0;
  ioctl(socket.file.get(), SIOCOUTQ, &unsent);
  const auto is_in_call = [&](int thread) {
    return is_in_call_on(socket.pid, thread, socket.number);
  };
  return unsent > 0 ||
         std::ranges::any_of(list_threads(socket.pid).value_or(std::vector<int>()), is_in_call) ||
         unread_bytes(socket.file.get()) > 0;
}

// sssd's library repeats a request that has met a reset. Without a daemon, syslog() finds its
// datagram refused, and tries again with each message.
Result<Fd> make_service_socket(const ServiceSocket& wanted) {
  if (wanted.service == Service::reconnecting) return make_broken_connection(wanted.shape);
  Fd socket = FERRY_TRY(make_socket(wanted.shape));
  if (wanted.service == Service::unconnected) return socket;
  const std::string_view path = wanted.path == journals_syslog_path ? syslog_path : wanted.path;
  set_nonblocking(socket.get());
  if (connect_to(socket.get(), wanted.path) || connect_to(socket.get(), path)) return socket;
  if (wanted.shape.type == SOCK_DGRAM) return make_broken_connection(wanted.shape);
  return fail_errno("it logs to {}, which the destination cannot reach", path);
}

}  // namespace ferry::image
