#include "image/descriptors/sockets.h"

#include <fcntl.h>
#include <linux/netlink.h>
#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>
#include <linux/unix_diag.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>

#include "base/loss.h"
#include "base/transient.h"
#include "image/borrow.h"
#include "image/descriptors/events.h"
#include "image/descriptors/socket_queue.h"
#include "image/descriptors/socket_state.h"
#include "image/keeper/owner_requests.h"
#include "image/proc.h"
#include "image/process.h"

namespace ferry::image {
namespace {

bool is_own_name(const FdInfo& seen, const std::string& name) {
  return is_in_scratch(name) ||
         !temporary_directory_above(seen.pid, name, seen.rank_started).empty();
}

// An accepted connection has its listener's name at one end.
bool is_half_of_a_pair(const FdInfo& seen, int socket) {
  const auto own = unix_name(socket, getsockname);
  const auto peer = unix_name(socket, getpeername);
  if (!own || !peer || (!own->empty() && !peer->empty())) return false;
  const std::string& name = own->empty() ? *peer : *own;
  return name.empty() || (option_of(socket, SO_TYPE) != SOCK_DGRAM && is_own_name(seen, name));
}

bool leads_to_owner_service(int socket) {
  return unix_name(socket, getpeername) == keeper::owner_service_path;
}

// The caller will repeat a mere question. A call may also be over, and a child that was forked
// during it keeps the socket for good.
bool needs_owner_service(int socket) {
  pollfd state{socket, POLLIN};
  return leads_to_owner_service(socket) && fcntl(socket, F_GETSIG) != keeper::question_mark &&
         (poll(&state, 1, 0) != 1 || (state.revents & POLLHUP) == 0 || unread_bytes(socket) > 0);
}

// As a socket for the owner service is at first.
bool is_unconnected(int socket) {
  return option_of(socket, SO_TYPE) == SOCK_SEQPACKET && unix_name(socket, getsockname) == "" &&
         !unix_name(socket, getpeername);
}

// What only the kernel's socket diagnostics know.
struct Diagnosis {
  std::uint32_t peer = 0;
  std::uint8_t shut_down = 0;
  unix_diag_vfs file{};
  unix_diag_rqlen queue{};  // of a listener: the connections that wait, and the backlog
};

Result<Diagnosis> diagnose(std::uint64_t inode) {
  constexpr std::uint32_t wanted = UDIAG_SHOW_PEER | UDIAG_SHOW_VFS | UDIAG_SHOW_RQLEN;
  struct {
    nlmsghdr header;
    unix_diag_req body;
  } request{{sizeof request, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST},
            {AF_UNIX, 0, 0, ~0U, static_cast<std::uint32_t>(inode), wanted, {~0U, ~0U}}};
  struct {
    nlmsghdr header;
    unix_diag_msg body;
    std::array<rtattr, 64> attributes;
  } reply{};
  const Fd kernel(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  send(kernel.get(), &request, sizeof request, 0);
  long size =
      recv(kernel.get(), &reply, sizeof reply, 0) - long{offsetof(decltype(reply), attributes)};
  if (reply.header.nlmsg_type != SOCK_DIAG_BY_FAMILY) {
    return fail("it has a Unix socket, which moves only with the kernel module unix_diag");
  }
  Diagnosis found;
  for (rtattr* entry = reply.attributes.data(); RTA_OK(entry, size);
       entry = RTA_NEXT(entry, size)) {
    const auto take = [&](int type, auto& value) {
      if (entry->rta_type == type) std::memcpy(&value, RTA_DATA(entry), sizeof value);
    };
    take(UNIX_DIAG_PEER, found.peer);
    take(UNIX_DIAG_SHUTDOWN, found.shut_down);
    take(UNIX_DIAG_VFS, found.file);
    take(UNIX_DIAG_RQLEN, found.queue);
  }
  return found;
}

Result<Target> capture_listener(const FdInfo& seen, int socket, const std::string& path) {
  const Diagnosis found = FERRY_TRY(diagnose(seen.status.st_ino));
  struct stat status{};
  if (lstat(seen_by(seen.pid, path).c_str(), &status) != 0 || status.st_nlink != 1 ||
      static_cast<std::uint32_t>(status.st_ino) != found.file.udiag_vfs_ino || found.shut_down != 0)
    return fail("it listens on {}, which has been renamed, removed, linked or shut down", path);
  if (found.queue.udiag_rqueue > 0)
    return fail_transient("it has yet to accept a connection on {}", path);
  ListeningSocket listener{path, status.st_mode & ALLPERMS, option_of(socket, SO_TYPE),
                           found.queue.udiag_wqueue, FERRY_TRY(read_options(socket))};
  if (is_in_scratch(path)) return listener;
  listener.temporary_directory = temporary_directory_above(seen.pid, path, seen.rank_started);
  listener.origin = {boot_id(), seen.status.st_ino, status.st_dev, status.st_ino};
  return listener;
}

// Whether a caller beside the source's socket would reach a socket at `place` here. This kernel
// must also show the source's socket, or a call during the freeze could be lost.
bool is_beside_its_origin(const ListeningSocket& listener, const std::string& place) {
  const ListeningSocket::Origin& origin = listener.origin;
  struct stat here{};
  return origin.boot_id == boot_id() && lstat(place.c_str(), &here) == 0 &&
         here.st_dev == origin.device && here.st_ino == origin.file && diagnose(origin.socket);
}

// Leaves the data in the socket, because the move may abort.
Result<> capture_unread(SocketEnd& end, int socket, const FdInfo* peer,
                        const std::vector<FdInfo>& all) {
  if (end.type == SOCK_STREAM) return peek_into_stream(end, socket);
  const Diagnosis other = peer != nullptr ? FERRY_TRY(diagnose(end.peer)) : Diagnosis();
  if (peer == nullptr || (end.shut_down & 1) != 0 || (other.shut_down & 2) != 0) {
    if (has_datagrams(socket))
      return fail("it has unread datagrams in a socket that was shut down");
    return {};
  }
  const Fd sender = FERRY_TRY(borrow(peer->pidfd, peer->number));
  if (FERRY_TRY(peek_into_datagrams(end, socket, sender.get()))) return {};
  if (has_edge_watch(all, end.self) || has_edge_watch(all, end.peer))
    return fail_transient(
        "it has an empty datagram unread in a socket with an edge-triggered watch");
  return read_and_resend_datagrams(end, socket, sender.get());
}

Result<> finish(const SocketEnd& end, int socket) {
  set_option(socket, SO_SNDBUF, end.send_buffer_bytes / 2);  // the kernel doubles it
  unlock_buffer_sizes(socket);
  if (end.shut_down != 0) shutdown(socket, end.shut_down - 1);
  return restore_options(socket, end.options);
}

Result<std::pair<Fd, Fd>> make_pair_in(Tracee& restore_target, int type) {
  Calls calls(restore_target);
  const Address room = calls.place(std::array<int, 2>{});
  calls.add("make a socket pair", SYS_socketpair, AF_UNIX, type, 0, room);
  FERRY_TRY(calls.run());
  const auto numbers = calls.fetch<std::array<int, 2>>(room);
  const Fd pidfd = FERRY_TRY(open_pidfd(restore_target.pid()));
  Fd first = FERRY_TRY(borrow(pidfd.get(), numbers[0]));
  Fd second = FERRY_TRY(borrow(pidfd.get(), numbers[1]));
  for (const int number : numbers) calls.add("close a descriptor", SYS_close, number);
  FERRY_TRY(calls.run());
  return std::pair(std::move(first), std::move(second));
}

const SocketEnd* find_end(const std::vector<Descriptor>& all, std::uint64_t inode) {
  for (const Descriptor& descriptor : all) {
    const auto* end = std::get_if<SocketEnd>(&descriptor.target);
    if (end != nullptr && end->self == inode) return end;
  }
  return nullptr;
}

}  // namespace

Result<> check_callers(const ListeningSocket& listener, const std::string& place) {
  if (listener.caller.empty() || (!place.empty() && is_beside_its_origin(listener, place)))
    return {};
  return AcceptedLosses().check(Loss::connections, "it listens on {}, where {} could not call it",
                                listener.path, listener.caller);
}

Result<> check_nobody_waits(const ListeningSocket& listener) {
  if (listener.origin.boot_id != boot_id()) return {};
  const Result<Diagnosis> found = diagnose(listener.origin.socket);
  if (!found || found->queue.udiag_rqueue == 0) return {};
  return fail_transient("it has yet to accept a connection on {}", listener.path);
}

// A descriptor that cannot be duplicated has just been closed, and counts as transient.
bool is_transient(const FdInfo& seen) {
  const Result<Fd> socket = borrow(seen.pidfd, seen.number);
  return socket ? fcntl(socket->get(), F_GETSIG) == transient_mark
                : socket.error().error_number == EBADF;
}

bool is_call_to_owner_service(const FdInfo& seen) {
  if (!S_ISSOCK(seen.status.st_mode)) return false;
  const Result<Fd> socket = borrow(seen.pidfd, seen.number);
  return socket && leads_to_owner_service(socket->get());
}

bool is_calling_owner_service(int pid) {
  if (access(seen_by(pid, keeper::process_service_path).c_str(), F_OK) != 0) return false;
  const Result<Fd> pidfd = open_pidfd(pid);
  const auto numbers = list_proc(pid, "fd");
  // To close a duplicate of a file could write that file out.
  return pidfd && numbers && std::ranges::any_of(*numbers, [&](int number) {
           if (!read_link(proc_path(pid, fmt::format("fd/{}", number)))
                    .value_or("")
                    .starts_with("socket:"))
             return false;
           const Result<Fd> socket = borrow(pidfd->get(), number);
           return socket && needs_owner_service(socket->get());
         });
}

Result<Target> capture_socket(const FdInfo& seen, const std::vector<FdInfo>& all, bool frozen) {
  const Fd socket = FERRY_TRY(borrow(seen.pidfd, seen.number));
  const auto foreign = [&] {
    return fail("it has a foreign socket{} (descriptor {})", describe_address(socket.get()),
                seen.number);
  };
  const std::string name = unix_name(socket.get(), getsockname).value_or("");
  if (option_of(socket.get(), SO_ACCEPTCONN) != 0 && is_own_name(seen, name))
    return capture_listener(seen, socket.get(), name);
  if (needs_owner_service(socket.get()))
    return fail_transient("it has a Unix socket in a call that has yet to end (descriptor {})",
                          seen.number);
  if (is_unconnected(socket.get()) || leads_to_owner_service(socket.get())) {
    return SocketEnd{.self = seen.status.st_ino,
                     .type = SOCK_SEQPACKET,
                     .send_buffer_bytes = option_of(socket.get(), SO_SNDBUF),
                     .options = FERRY_TRY(read_options(socket.get())),
                     .is_unconnected = true};
  }
  if (!is_half_of_a_pair(seen, socket.get())) return foreign();
  const Diagnosis found = FERRY_TRY(diagnose(seen.status.st_ino));
  SocketEnd end{.self = seen.status.st_ino,
                .peer = found.peer,
                .type = option_of(socket.get(), SO_TYPE),
                .send_buffer_bytes = option_of(socket.get(), SO_SNDBUF),
                .options = FERRY_TRY(read_options(socket.get())),
                .shut_down = found.shut_down,
                .is_reset = has_pending_error(socket.get()),
                .name = name.empty() ? unix_name(socket.get(), getpeername).value_or("") : name,
                .is_accepted = !name.empty()};
  const auto peer = std::ranges::find(all, fmt::format("socket:[{}]", end.peer), &FdInfo::name);
  if (frozen && end.peer != 0 && peer == all.end()) return foreign();
  if (leading_number(value_after(seen.info, "scm_fds")) > 0) {
    return fail("it has descriptors on their way through socket {}", seen.number);
  }
  if (option_of(socket.get(), SO_PASSCRED) != 0 && unread_bytes(socket.get()) > 0)
    return fail_transient("it has credentials on their way through socket {}", seen.number);
  if (frozen)
    FERRY_TRY(capture_unread(end, socket.get(), peer == all.end() ? nullptr : &*peer, all));
  return end;
}

// Only the process sees the pid of one that has ended as the rank does.
Result<> read_peer_pids(Tracee& tracee, std::vector<Descriptor>& descriptors) {
  for (Descriptor& descriptor : descriptors) {
    auto* const end = std::get_if<SocketEnd>(&descriptor.target);
    auto* const listener = std::get_if<ListeningSocket>(&descriptor.target);
    if (end == nullptr && listener == nullptr) continue;
    Calls calls(tracee);
    const Address peer = calls.place(ucred{});
    calls.add("ask for a socket's peer", SYS_getsockopt, descriptor.number, SOL_SOCKET, SO_PEERCRED,
              peer, calls.place(socklen_t{sizeof(ucred)}));
    FERRY_TRY(calls.run());
    (end != nullptr ? end->peer_pid : listener->peer_pid) = calls.fetch<ucred>(peer).pid;
  }
  return {};
}

// Only a process of the rank has that path. The scratch directory has a file of that name, to which
// no socket can be bound. Elsewhere such a file is the source's socket, since sockets do not
// travel.
Result<> SocketMaker::listen(const ListeningSocket& listener, const FindOwner& process,
                             SocketNames& names) {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (!listener.path.starts_with('/') || listener.path.size() > sizeof address.sun_path)
    return fail("the image's sockets are malformed");
  std::ranges::copy(listener.path, address.sun_path);
  Fd made(socket(AF_UNIX, listener.type | SOCK_CLOEXEC, 0));
  if (!made) return fail_errno("cannot make a socket for {}", listener.path);
  FERRY_TRY(restore_options(made.get(), listener.options));
  const SocketOwner owner = FERRY_TRY(process(listener.peer_pid));
  Calls calls(owner.tracee);
  const int number = FERRY_TRY(owner.fd_passer.pass(calls, made.get()));
  const std::string purpose = "listen on " + listener.path;
  const int pid = owner.tracee.pid();
  std::string path = listener.path;
  FERRY_TRY(check_callers(listener, seen_by(pid, path)));
  if (is_in_scratch(path)) calls.add(purpose, SYS_unlink, calls.place_text(path));
  if (listener.temporary_directory.empty() || access(seen_by(pid, path).c_str(), F_OK) != 0) {
    calls.add(purpose, SYS_bind, number, calls.place(address), sizeof address);
  } else {
    path = FERRY_TRY(bind_aside(made.get(), pid, listener.path, listener.temporary_directory));
    FERRY_TRY(names.add(pid, listener.path, path));
  }
  calls.add(purpose, SYS_chmod, calls.place_text(path), listener.mode);
  calls.add(purpose, SYS_listen, number, listener.backlog);
  owner.fd_passer.close(calls, number);
  FERRY_TRY(calls.run());
  listeners_[listener.path] = std::move(made);
  return {};
}

Result<Fd> SocketMaker::open(const ListeningSocket& listener) {
  if (auto made = listeners_.extract(listener.path)) return std::move(made.mapped());
  return fail("the image's sockets are malformed");
}

Result<> SocketMaker::connect(const SocketEnd& end, const std::vector<Descriptor>& all,
                              const FindOwner& process) {
  if (end.is_unconnected || connections_.contains(end.peer)) return {};
  const SocketOwner other = FERRY_TRY(process(end.peer_pid));
  if (end.name.empty()) {
    connections_[end.self] = FERRY_TRY(make_pair_in(other.tracee, end.type));
    return {};
  }
  if (!end.name.starts_with('/')) return fail("the image's sockets are malformed");
  const SocketEnd* const peer = find_end(all, end.peer);
  const SocketOwner own = FERRY_TRY(process(peer != nullptr ? peer->peer_pid : 0));
  auto ends = FERRY_TRY(end.is_accepted ? make_named_connection(end.name, end.type, own, other)
                                        : make_named_connection(end.name, end.type, other, own));
  if (end.is_accepted) std::swap(ends.first, ends.second);
  connections_[end.self] = std::move(ends);
  return {};
}

Result<Fd> SocketMaker::open(const SocketEnd& end, const std::vector<Descriptor>& all) {
  if (end.is_unconnected) {
    Fd made(socket(AF_UNIX, end.type | SOCK_CLOEXEC, 0));
    if (!made) return fail_errno("cannot make a socket");
    FERRY_TRY(finish(end, made.get()));
    return made;
  }
  if (auto waiting = second_ends_.extract(end.self)) return std::move(waiting.mapped());
  auto made = connections_.extract(end.self);
  if (!made) return fail("the image's sockets are malformed");
  auto [first, second] = std::move(made.mapped());
  for (const Fd* socket : {&first, &second}) enlarge_send_buffer(socket->get());
  FERRY_TRY(put_back_unread(end, second.get()));
  if (const SocketEnd* peer = find_end(all, end.peer)) {
    FERRY_TRY(put_back_unread(*peer, first.get()));
    FERRY_TRY(finish(*peer, second.get()));
    second_ends_[end.peer] = std::move(second);
  } else if (end.is_reset) {
    // Closing the other end with this byte unread causes the reset.
    send(first.get(), "", 1, MSG_DONTWAIT);
  }
  FERRY_TRY(finish(end, first.get()));
  return std::move(first);
}

}  // namespace ferry::image
