#include "image/keeper/owner_service.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <linux/limits.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/un.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <set>

#include "base/packet.h"
#include "image/keeper/callers_path.h"
#include "image/keeper/filtered_calls.h"
#include "image/keeper/node_processes.h"
#include "image/keeper/old_pages.h"
#include "image/keeper/owner_requests.h"

namespace ferry::image::keeper {
namespace {

bool may_make_namespaces() {
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, 2> sets{};
  syscall(SYS_capget, &header, sets.data());
  return (sets[0].effective & CAP_TO_MASK(CAP_SYS_ADMIN)) != 0;
}

std::vector<gid_t> list_groups() {
  std::vector<gid_t> groups(std::max(getgroups(0, nullptr), 0));
  groups.resize(std::max(getgroups(static_cast<int>(groups.size()), groups.data()), 0));
  return groups;
}

OwnerReply or_errno(ssize_t result) {
  return result < 0 ? -errno : result;
}

OwnerReply or_errno(const Result<>& result) {
  return result ? 0 : -result.error().error_number;
}

// The caller has just asked the file's server.
OwnerReply get_owners(int file, Bytes& reply) {
  struct statx status{};
  if (statx(file, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_UID | STATX_GID | STATX_INO,
            &status) != 0)
    return -errno;
  const FileOwners owners{makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino,
                          status.stx_uid, status.stx_gid};
  std::ranges::copy(std::as_bytes(std::span(&owners, 1)), std::back_inserter(reply));
  return 0;
}

std::string caller_in_proc(int connection) {
  ucred caller{};
  socklen_t size = sizeof caller;
  getsockopt(connection, SOL_SOCKET, SO_PEERCRED, &caller, &size);
  return fmt::format("/proc/{}", caller.pid);
}

// `data` is that of the request, and becomes that of the reply.
OwnerReply execute(int connection, const OwnerRequest& request, int file, Bytes& data,
                   const NodeProcesses& processes) {
  const Bytes given = std::exchange(data, {});
  // The calls for attributes take no descriptor that has only a path.
  const std::string path = fmt::format("/proc/self/fd/{}", file);
  const char* const acl = acl_names[request.argument % acl_names.size()];
  switch (request.call) {
    case OwnerCall::list_groups: {
      const std::vector<gid_t> groups = list_groups();
      std::ranges::copy(std::as_bytes(std::span(groups)), std::back_inserter(data));
      return std::ssize(groups);
    }
    case OwnerCall::get_owners: {
      if (given.empty()) return get_owners(file, data);
      const Fd named =
          open_as(caller_in_proc(connection), file, std::string(as_text(given)), request.flags);
      return get_owners(named.get(), data);
    }
    case OwnerCall::set_group:
      return or_errno(fchownat(file, "", -1, request.argument, AT_EMPTY_PATH));
    case OwnerCall::get_acl: {
      data.resize(XATTR_SIZE_MAX);
      const OwnerReply size = or_errno(getxattr(path.c_str(), acl, data.data(), data.size()));
      data.resize(std::max<OwnerReply>(size, 0));
      return size;
    }
    case OwnerCall::set_acl:
      return or_errno(setxattr(path.c_str(), acl, given.data(), given.size(), request.flags));
    case OwnerCall::drop_old_pages:
      drop_pages_kept_by_writers();
      return 0;
    case OwnerCall::answer_calls:
      return 0;
    case OwnerCall::send_signal:
      return or_errno(processes.send_signal(static_cast<int>(request.argument), request.flags));
    case OwnerCall::list_processes: {
      const std::vector<ListedProcess> listed = processes.list(static_cast<int>(request.argument));
      std::ranges::copy(std::as_bytes(std::span(listed)), std::back_inserter(data));
      return std::ssize(listed);
    }
    case OwnerCall::connect:
      return or_errno(processes.connect(file, std::string(as_text(given))));
    case OwnerCall::read_process: {
      const auto text = processes.read(static_cast<int>(request.argument), as_text(given));
      if (!text) return -text.error().error_number;
      std::ranges::copy(as_bytes(text->substr(0, process_file_bytes_max)),
                        std::back_inserter(data));
      return std::ssize(data);
    }
  }
  return -EINVAL;
}

using Filters = std::map<int, std::uint32_t>;  // the address of each listener's

// A request that is malformed gets no reply.
void answer(int connection, Filters& filters, const NodeProcesses& processes) {
  static std::array<std::byte, XATTR_SIZE_MAX> room;
  OwnerRequest request;
  std::array<iovec, 2> parts{{{&request, sizeof request}, {room.data(), room.size()}}};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr message{.msg_iov = parts.data(),
                 .msg_iovlen = parts.size(),
                 .msg_control = control.data(),
                 .msg_controllen = CMSG_LEN(sizeof(int))};
  const ssize_t size = recvmsg(connection, &message, MSG_DONTWAIT);
  int number = -1;
  if (const cmsghdr* const header = size > 0 ? CMSG_FIRSTHDR(&message) : nullptr)
    std::memcpy(&number, CMSG_DATA(header), sizeof number);
  Fd file(number);
  if (size < ssize_t{sizeof request} || (message.msg_flags & MSG_TRUNC) != 0) return;
  Bytes data(room.begin(), room.begin() + (size - sizeof request));
  OwnerReply reply = execute(connection, request, file.get(), data, processes);
  if (request.call == OwnerCall::answer_calls && file) filters[file.release()] = request.argument;
  file.reset();  // the caller may go on to remove it, or to unmount its disk
  parts = {{{&reply, sizeof reply}, {data.data(), data.size()}}};
  message = {.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  sendmsg(connection, &message, MSG_DONTWAIT | MSG_NOSIGNAL);
}

// A caller may be stopped between its connection and its request, so none is waited for.
void serve(int keeper, const NodeProcesses& processes) {
  const auto packet = receive_packet(keeper);
  if (!packet || (*packet)->descriptors.empty()) return;
  const int listener = (*packet)->descriptors.front().get();
  std::set<int> connections;
  Filters filters;
  for (;;) {
    std::vector<pollfd> events{{keeper, POLLIN}, {listener, POLLIN}};
    for (const int connection : connections) events.push_back({connection, POLLIN});
    for (const auto& [filter, address] : filters) events.push_back({filter, POLLIN});
    if (poll(events.data(), events.size(), -1) < 0) continue;
    if (events[0].revents != 0) return;
    for (const auto [number, asked, found] : std::span(events).subspan(2)) {
      if (found == 0) continue;
      if (connections.erase(number) > 0) {
        answer(number, filters, processes);
        close(number);
      } else if ((found & POLLIN) != 0) {
        answer_filtered_call(number, filters[number], processes);
      } else if ((found & POLLHUP) != 0) {
        filters.erase(number);
        close(number);
      }
    }
    const int accepted = events[1].revents != 0 ? accept(listener, nullptr, nullptr) : -1;
    if (accepted >= 0) connections.insert(accepted);
  }
}

[[noreturn]] void become_service(int keeper, const Identity& identity) {
  dup2(keeper, STDIN_FILENO);
  closefrom(STDERR_FILENO + 1);
  raise_descriptor_limit();
  if (chdir("/") == 0) serve(STDIN_FILENO, NodeProcesses(identity));
  _exit(0);
}

// In the namespace, all groups but the mapped one look alike.
bool has_unmapped_groups = false;
bool needs_user_namespace = false;

}  // namespace

Result<Fd> start_owner_service(const Identity& identity) {
  needs_user_namespace = !may_make_namespaces();
  has_unmapped_groups = needs_user_namespace && std::ranges::any_of(list_groups(), [](gid_t group) {
                          return group != getegid();
                        });
  auto [ours, theirs] = FERRY_TRY(make_socket_pair(SOCK_SEQPACKET));
  const pid_t pid = fork();
  if (pid < 0) return fail_errno("cannot start the service for groups and ACLs");
  if (pid == 0) become_service(theirs.get(), identity);
  return std::move(ours);
}

Result<> publish_owner_service(const Fd& service) {
  sockaddr_un address{.sun_family = AF_UNIX};
  std::ranges::copy(std::string_view(owner_service_path), address.sun_path);
  const Fd listener(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  if (bind(listener.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0 ||
      chmod(owner_service_path, S_IRUSR | S_IWUSR) != 0 || listen(listener.get(), SOMAXCONN) != 0 ||
      link(owner_service_path, process_service_path) != 0)
    return fail_errno("cannot make {}", owner_service_path);
  if (!needs_user_namespace) unlink(owner_service_path);
  if (needs_user_namespace) mkdir(known_owners_path, S_IRWXU);
  if (has_unmapped_groups && mknod(unmapped_groups_path, S_IFREG, 0) != 0)
    return fail_errno("cannot make {}", unmapped_groups_path);
  FERRY_TRY(send_packet(service.get(), as_bytes("listener"), std::array{listener.get()}));
  return {};
}

}  // namespace ferry::image::keeper
