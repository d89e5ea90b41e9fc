#include "image/privileged/broker.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/mount.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/un.h>

#include <algorithm>
#include <climits>
#include <map>

#include "image/keeper/privileged_requests.h"
#include "image/privileged/privilege.h"

namespace ferry::image::privileged {
namespace {

using keeper::BrokerCall;

// Each function returns as a system call does. The user's paths are followed with the user's own
// rights, and the privileged calls get only descriptors of this process.
//
// The kernel does not lock these mounts as it does in a user namespace. So nothing here unmounts or
// moves a mount, copies one without those that cover parts of it, or lifts a flag of the host's.
class Mounts {
 public:
  long execute(keeper::BrokerRequest request, const char* path) {
    const BrokerCall call = request.call;
    const bool follows = call == BrokerCall::attach || call == BrokerCall::make_read_only;
    const open_how how{.flags = O_PATH | O_CLOEXEC | (follows ? 0U : O_NOFOLLOW),
                       .resolve = RESOLVE_NO_MAGICLINKS};
    if (*path != '/') return errno = EINVAL, -1;
    const Fd place(static_cast<int>(syscall(SYS_openat2, AT_FDCWD, path, &how, sizeof how)));
    if (!place) return -1;
    switch (call) {
      case BrokerCall::copy:
      case BrokerCall::copy_read_only:
      case BrokerCall::copy_writable:
        return copy(place, request);
      case BrokerCall::attach:
      case BrokerCall::attach_on_link:
        return attach(place, request.number);
      case BrokerCall::make_read_only:
        return make_read_only(place, may_be_written(place));
      default:
        return errno = EINVAL, -1;
    }
  }

 private:
  // Zero if it is not known.
  static std::uint64_t mount_id_of(const Fd& place) {
    struct statx status{};
    statx(place.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_MNT_ID, &status);
    return status.stx_mnt_id;
  }

  static long change(const Fd& mount, unsigned flags, mount_attr attributes) {
    return as_admin([&] {
      return mount_setattr(mount.get(), "", AT_EMPTY_PATH | flags, &attributes, sizeof attributes);
    });
  }

  bool may_be_written(const Fd& place) const {
    struct statvfs mount{};
    return closed_.contains(mount_id_of(place)) ||
           (fstatvfs(place.get(), &mount) == 0 && (mount.f_flag & ST_RDONLY) == 0);
  }

  long make_read_only(const Fd& mount, bool was_writable) {
    if (change(mount, 0, {.attr_set = MOUNT_ATTR_RDONLY}) != 0) return -1;
    const std::uint64_t id = mount_id_of(mount);
    if (Fd held(dup(mount.get())); was_writable && id != 0 && held) closed_[id] = std::move(held);
    return 0;
  }

  long copy(const Fd& place, keeper::BrokerRequest request) {
    constexpr unsigned flags = OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC | AT_RECURSIVE | AT_EMPTY_PATH;
    Fd tree(static_cast<int>(as_admin([&] { return open_tree(place.get(), "", flags); })));
    if (!tree || change(tree, AT_RECURSIVE, {.attr_set = MOUNT_ATTR_NOSUID}) != 0) return -1;
    if (request.call == BrokerCall::copy_read_only &&
        make_read_only(tree, may_be_written(place)) != 0)
      return -1;
    if (request.call == BrokerCall::copy_writable) {
      if (!may_be_written(place)) return errno = EROFS, -1;
      if (change(tree, 0, {.attr_clr = MOUNT_ATTR_RDONLY}) != 0) return -1;
    }
    copies_[request.number] = std::move(tree);
    return 0;
  }

  long attach(const Fd& place, std::int32_t slot) {
    const auto tree = copies_.extract(slot);
    if (!tree) return errno = EBADF, -1;
    return as_admin([&] {
      return move_mount(tree.mapped().get(), "", place.get(), "",
                        MOVE_MOUNT_F_EMPTY_PATH | MOVE_MOUNT_T_EMPTY_PATH);
    });
  }

  std::map<std::int32_t, Fd> copies_;  // not attached yet
  // Read-only by this process's doing. Each is held open, so that no other mount gets its id.
  std::map<std::uint64_t, Fd> closed_;
};

long set_last_pid(const Fd& counter, std::int32_t pid) {
  std::array<char, 16> before{};
  const std::string text = std::to_string(pid);
  if (pread(counter.get(), before.data(), before.size() - 1, 0) < 0 ||
      as_admin([&] { return pwrite(counter.get(), text.data(), text.size(), 0); }) < 0)
    return -1;
  return std::atoi(before.data());
}

}  // namespace

Result<Fd> listen_for_requests() {
  sockaddr_un address{.sun_family = AF_UNIX};
  std::ranges::copy(std::string_view(keeper::broker_path), address.sun_path);
  Fd listener(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
  if (bind(listener.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) == 0 &&
      chmod(keeper::broker_path, S_IRUSR | S_IWUSR) == 0 && listen(listener.get(), SOMAXCONN) == 0)
    return listener;
  return fail_errno("cannot make {}", keeper::broker_path);
}

void serve(const Fd& listener, const Fd& last_pid, bool is_confined) {
  Mounts mounts;
  for (;;) {
    const Fd caller(accept(listener.get(), nullptr, nullptr));
    if (!caller && errno != EINTR) _exit(1);
    struct {
      keeper::BrokerRequest request;
      std::array<char, PATH_MAX + 1> path{};
    } packet;
    if (recv(caller.get(), &packet, sizeof packet.request + PATH_MAX, 0) <
        ssize_t{sizeof packet.request})
      continue;
    errno = EPERM;
    const long result = packet.request.call == BrokerCall::set_last_pid
                            ? set_last_pid(last_pid, packet.request.number)
                        : is_confined ? mounts.execute(packet.request, packet.path.data())
                                      : -1;
    const auto reply = static_cast<std::int32_t>(result < 0 ? -errno : result);
    send(caller.get(), &reply, sizeof reply, MSG_NOSIGNAL | MSG_DONTWAIT);
  }
}

}  // namespace ferry::image::privileged
