#undef _FORTIFY_SOURCE  // whose headers define getgroups
#include "image/guest/owner_calls.h"

#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <string_view>

#include "image/guest/kept_errno.h"
#include "image/guest/known_owners.h"
#include "image/guest/next.h"

namespace ferry::image {
namespace {

using keeper::OwnerCall;
using keeper::OwnerReply;

bool exists(const char* path) {
  const KeptErrno kept;
  return syscall(SYS_access, path, F_OK) == 0;
}

// Raw calls throughout, since the C library's are points of cancellation.
bool send_request(long socket, keeper::OwnerRequest request, int file, std::span<const char> data) {
  sockaddr_un address{.sun_family = AF_UNIX};
  std::ranges::copy(std::string_view(keeper::process_service_path), address.sun_path);
  if (TEMP_FAILURE_RETRY(syscall(SYS_connect, socket, &address, sizeof address)) != 0) return false;
  std::array<iovec, 2> parts{
      {{&request, sizeof request}, {const_cast<char*>(data.data()), data.size()}}};
  const cmsghdr header{CMSG_LEN(sizeof file), SOL_SOCKET, SCM_RIGHTS};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof file)> control{};
  std::memcpy(control.data(), &header, sizeof header);
  std::memcpy(&control[CMSG_LEN(0)], &file, sizeof file);
  const msghdr message{.msg_iov = parts.data(),
                       .msg_iovlen = parts.size(),
                       .msg_control = &control,
                       .msg_controllen = file < 0 ? 0 : sizeof control};
  return TEMP_FAILURE_RETRY(syscall(SYS_sendmsg, socket, &message, MSG_NOSIGNAL)) > 0;
}

OwnerReply receive_reply(long socket, std::span<char> room) {
  OwnerReply reply = -EIO;
  std::array<iovec, 2> parts{{{&reply, sizeof reply}, {room.data(), room.size()}}};
  msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  TEMP_FAILURE_RETRY(syscall(SYS_recvmsg, socket, &message, 0));
  return !room.empty() && (message.msg_flags & MSG_TRUNC) != 0 ? -ERANGE : reply;
}

OwnerReply exchange(keeper::OwnerRequest request, int file, std::span<const char> data,
                    std::span<char> room) {
  const bool is_question = request.call == OwnerCall::get_owners;
  for (;;) {
    const std::uint64_t moves = move_count();
    const long socket = syscall(SYS_socket, AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0);
    if (socket < 0) return -errno;
    if (is_question) syscall(SYS_fcntl, socket, F_SETSIG, keeper::question_mark);
    const OwnerReply reply =
        send_request(socket, request, file, data) ? receive_reply(socket, room) : -errno;
    syscall(SYS_close, socket);
    if (!is_question || move_count() == moves) return reply;
  }
}

OwnerReply exchange_about(Location file, keeper::OwnerRequest request, std::span<const char> data,
                          std::span<char> room) {
  const bool has_name = file.name != nullptr && *file.name != '\0';
  if (!has_name && file.directory != AT_FDCWD) return exchange(request, file.directory, data, room);
  const long opened = syscall(SYS_openat, file.directory, has_name ? file.name : ".",
                              O_PATH | O_CLOEXEC | (file.follows_link ? 0 : O_NOFOLLOW));
  if (opened < 0) return -errno;
  const OwnerReply reply = exchange(request, static_cast<int>(opened), data, room);
  syscall(SYS_close, opened);
  return reply;
}

// The name comes first, since a move might have to refuse a descriptor of the file. The service
// cannot follow a name through /proc/self.
std::optional<keeper::FileOwners> ask_for_owners(Location file, FileId id) {
  keeper::FileOwners owners;
  const std::span room(reinterpret_cast<char*>(&owners), sizeof owners);
  const keeper::OwnerRequest request{OwnerCall::get_owners, 0,
                                     file.follows_link ? 0 : AT_SYMLINK_NOFOLLOW};
  const std::string_view name = file.name != nullptr ? file.name : "";
  if (!name.empty() && exchange(request, name[0] == '/' ? -1 : file.directory, name, room) == 0 &&
      FileId{owners.device, owners.inode} == id)
    return owners;
  return exchange_about(file, request, {}, room) == 0 ? std::optional(owners) : std::nullopt;
}

// A user who has the overflow id would otherwise pay for each file of its own.
bool may_hide_ids(uid_t user, gid_t group) {
  using keeper::overflow_id;
  return (user == overflow_id && geteuid() != overflow_id) ||
         (group == overflow_id &&
          (getegid() != overflow_id || exists(keeper::unmapped_groups_path)));
}

}  // namespace

std::optional<long> ask_owner_service(keeper::OwnerRequest request, std::optional<Location> file,
                                      std::span<const char> data, std::span<char> room) {
  if (!exists(keeper::owner_service_path)) return std::nullopt;
  const OwnerReply reply =
      file ? exchange_about(*file, request, data, room) : exchange(request, -1, data, room);
  if (reply < 0) errno = static_cast<int>(-reply);
  return std::max<OwnerReply>(reply, -1);
}

OwnerReply ask_about_process(keeper::OwnerRequest request, std::span<const char> data,
                             std::span<char> room, int file) {
  return exchange(request, file, data, room);
}

void correct_owners(Location file, FileId id, Duration changed, uid_t& user, gid_t& group) {
  if (!may_hide_ids(user, group)) return;
  const KeptErrno kept;
  const std::uint64_t moves = move_count();
  KnownOwners known(id, changed);
  std::optional<keeper::FileOwners> owners = known.find();
  if (!owners && exists(keeper::owner_service_path)) {
    owners = ask_for_owners(file, id);
    if (owners && FileId{owners->device, owners->inode} == id && move_count() == moves)
      known.note(*owners);
  }
  if (!owners) return;
  // In a user namespace that the program has made, its own ids may be another user's on the host.
  if (user == keeper::overflow_id && owners->user != geteuid()) user = owners->user;
  if (group == keeper::overflow_id && owners->group != getegid()) group = owners->group;
}

// Only root may give a file away. A caller with the overflow id does not know the true group.
int finish_chown(int result, Location file, uid_t user, gid_t group) {
  const bool keeps_user = user == static_cast<uid_t>(-1) || user == geteuid();
  if (result == 0 || errno != EINVAL || !keeps_user || group == keeper::overflow_id) return result;
  return static_cast<int>(ask_owner_service({OwnerCall::set_group, group}, file).value_or(result));
}

int finish_getgroups(long shown, int count, gid_t* groups) {
  const KeptErrno kept;
  if (shown > 0 && count > 0 && exists(keeper::unmapped_groups_path)) {
    exchange({OwnerCall::list_groups}, -1, {},
             {reinterpret_cast<char*>(groups), shown * sizeof(gid_t)});
  }
  return static_cast<int>(shown);
}

}  // namespace ferry::image

#pragma GCC visibility push(default)
extern "C" {

// Programs compare a file's group with these, to tell their rights.
int getgroups(int count, gid_t* groups) noexcept {
  return ferry::image::finish_getgroups(syscall(SYS_getgroups, count, groups), count, groups);
}

int group_member(gid_t group) noexcept {
  const int count = std::max(0, getgroups(0, nullptr));
  const std::span groups(static_cast<gid_t*>(alloca(count * sizeof(gid_t))), count);
  return getgroups(count, groups.data()) == count && std::ranges::count(groups, group) > 0 ? 1 : 0;
}

// The C library's own checks the bound.
int __getgroups_chk(int count, gid_t* groups, size_t bound) noexcept {
  const int shown = FERRY_NEXT(__getgroups_chk)(count, groups, bound);
  return shown < 0 ? shown : getgroups(count, groups);
}
}
#pragma GCC visibility pop
