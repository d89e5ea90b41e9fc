// What ties a rank to its node's own daemons: the sockets of name services and logs, and the mapped
// caches of names. The rank's next call goes to the destination's daemon.
#include <fcntl.h>

#include <map>
#include <variant>

#include "image/borrow.h"
#include "image/daemons/name_caches.h"
#include "image/daemons/services.h"
#include "image/leaving_rank.h"
#include "image/parts/list.h"
#include "image/parts/passing_state.h"
#include "image/wire.h"

namespace ferry::image {
namespace {

using Tie = std::variant<ServiceSocket, RetiredCache>;

auto still_waits(int socket) {
  return fail_transient("it waits for an answer on a foreign socket{}", describe_address(socket));
}

class DaemonsSource : public SourcePart {
 public:
  using SourcePart::SourcePart;

  Result<Claim> claim_descriptor(const Inspection& found, const TreeMember&,
                                 const FdInfo& seen) override {
    if (S_ISREG(seen.status.st_mode) && (seen.flags & O_ACCMODE) == O_RDONLY) {
      const std::optional<CacheKind> kind = cache_kind_of(seen.name);
      const auto size = static_cast<std::uint64_t>(seen.status.st_size);
      if (kind == CacheKind::sssd) return take(RetiredCache{*kind, seen.status.st_ino, size});
      if (kind && !is_stopped(found)) return Claim::leave_out();  // nscd's is open during one call
    }
    if (!S_ISSOCK(seen.status.st_mode)) return {};
    Result<Fd> socket = borrow(seen.pidfd, seen.number);
    // A running process that looks up names closes its sockets, and reuses their numbers, at once.
    if (struct stat status{};
        !is_stopped(found) &&
        (socket ? fstat(socket->get(), &status) == 0 && inode_of(status) != inode_of(seen.status)
                : socket.error().transient))
      return Claim::leave_out();
    return claim_socket(found, seen, {seen.pid, seen.number, FERRY_TRY(std::move(socket))});
  }

  Result<Claim> claim_mapping(const Inspection& found, const TreeMember& member,
                              const SmapsEntry& entry) override {
    const std::optional<CacheKind> kind = cache_kind_of(entry.name);
    if (!kind || !entry.shared() || entry.has("wr") || entry.offset != 0) return {};
    if (!found.is_frozen()) return Claim::leave_out();
    RetiredCache cache{*kind, entry.inode, entry.range.size};
    if (kind == CacheKind::nscd) {
      cache.contents.resize(cache.size);
      const RemoteMemory memory = FERRY_TRY(RemoteMemory::open(member.host_pid));
      FERRY_TRY(memory.read(entry.range.start, cache.contents));
    }
    return take(cache);
  }

  Result<> inspect(Inspection& found) override {
    lasting_.end_look(found);
    return {};
  }

  Result<bool> may_stop_here() override {
    const auto sockets = borrow_all(rank().freezer.tree().host_pids(), "socket:");
    return call_.may_stop(std::ranges::any_of(sockets, awaits_answer));
  }

  // A thread may have stopped between its request and its wait for the answer.
  Result<> confirm() override {
    for (const Fd& socket : idle_) {
      if (unread_bytes(socket.get()) > 0) return still_waits(socket.get());
    }
    return {};
  }

  void resume() override { idle_.clear(); }

 private:
  static Claim take(const Tie& tie) { return Claim::take(encode(tie)); }

  // A socket that outlasts its call is a connection to the outside like any other.
  Result<Claim> claim_socket(const Inspection& found, const FdInfo& seen,
                             BorrowedDescriptor socket) {
    const int file = socket.file.get();
    const Service service = service_of(file);
    if (service == Service::none) return {};
    if (service == Service::one_call) {
      if (!is_stopped(found) && !lasting_.has_lasted(found, seen.name)) return Claim::leave_out();
      Result<> accepted = found.accepted.check(Loss::connections,
                                               "it has a foreign socket{} that it has yet to close",
                                               describe_address(file));
      if (accepted || option_of(file, SO_DOMAIN) == AF_NETLINK) return {};
      accepted.error().transient = true;
      return tl::unexpected(accepted.error());
    }
    if (is_stopped(found) && awaits_answer(socket)) return still_waits(file);
    const ServiceSocket state{service, FERRY_TRY(shape_of_socket(file)),
                              unix_name(file, getpeername).value_or("")};
    if (found.is_frozen() && service == Service::reconnecting)
      idle_.push_back(std::move(socket.file));
    return take(state);
  }

  PassingState call_;
  LastingStates lasting_;
  std::vector<Fd> idle_;
};

class DaemonsDestination : public DestinationPart {
 public:
  using DestinationPart::DestinationPart;

  Result<Fd> open(ByteView state, int flags) override {
    const Tie tie = FERRY_TRY(decode<Tie>(state));
    if (const auto* socket = std::get_if<ServiceSocket>(&tie)) return make_service_socket(*socket);
    Fd& cache = caches_[Bytes(state.begin(), state.end())];
    if (!cache) cache = FERRY_TRY(make_retired_cache(std::get<RetiredCache>(tie)));
    return open_file(path_to(cache.get()), flags);
  }

  // These files are meant to differ from the old ones, in all that the other parts do not compare.
  Result<> verify() override { return {}; }

 private:
  std::map<Bytes, Fd> caches_;
};

}  // namespace

StatePart daemons_part() {
  return make_part<DaemonsSource, DaemonsDestination>("daemons");
}

}  // namespace ferry::image
