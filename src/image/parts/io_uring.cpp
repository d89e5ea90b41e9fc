// Idle io_uring rings, such as libuv makes for Julia and Node.js. A ring is made once the rank's
// threads have their ids, since its polling thread takes one too.
#include <fcntl.h>

#include <map>

#include "image/arriving_rank.h"
#include "image/borrow.h"
#include "image/descriptors/of_kind.h"
#include "image/file_ids/guest_state.h"
#include "image/io_uring/ring.h"
#include "image/leaving_rank.h"
#include "image/memory/vm_flags.h"
#include "image/parts/list.h"
#include "image/parts/passing_state.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

constexpr std::string_view ring_link_name = "anon_inode:[io_uring]";

struct Rings {
  std::vector<std::pair<std::uint64_t, IdleRing>> by_inode;
  std::vector<RingMapping> mappings;
};

class IoUringSource : public SourcePart {
 public:
  using SourcePart::SourcePart;

  Result<Claim> claim_descriptor(const Inspection& found, const TreeMember&,
                                 const FdInfo& seen) override {
    if (seen.name != ring_link_name) return {};
    FERRY_TRY(check_ring(seen.info));
    if (found.purpose == Purpose::status) {
      const Fd ring = FERRY_TRY(borrow(seen.pidfd, seen.number));
      FERRY_TRY(check_hidden_state(ring.get()));
    }
    if (has_requests_under_way(seen.info) &&
        (is_stopped(found) || lasting_.has_lasted(found, seen.link)))
      return fail_transient("its io_uring has requests under way (descriptor {})", seen.number);
    if (is_stopped(found)) holders_[seen.status.st_ino][seen.pid] = seen.number;
    return Claim::take(encode(std::uint64_t{seen.status.st_ino}));
  }

  // Descriptors are claimed before mappings.
  Result<Claim> claim_mapping(const Inspection& found, const TreeMember& member,
                              const SmapsEntry& entry) override {
    if (entry.name != ring_link_name) return {};
    if (!is_stopped(found)) return Claim::leave_out();
    if (!holders_[entry.inode].contains(member.host_pid))
      return fail("it has mapped an io_uring, and has closed its descriptor");
    RingMapping mapping{member.node.pid, holders_[entry.inode][member.host_pid], entry.range,
                        entry.offset, entry.protection()};
    for (const VmFlag& flag : known_vm_flags()) {
      if (flag.advice && entry.has(flag.name)) mapping.advice.push_back(*flag.advice);
    }
    mappings_[{member.host_pid, entry.range.start}] = {entry.inode, std::move(mapping)};
    return Claim::leave_out();
  }

  Result<> inspect(Inspection& found) override {
    lasting_.end_look(found);
    return {};
  }

  Result<bool> may_stop_here() override {
    holders_.clear();
    mappings_.clear();
    bool is_busy = false;
    for (const auto& ring : borrow_all(rank().freezer.tree().host_pids(), ring_link_name))
      is_busy |= has_requests_under_way(FERRY_TRY(read_own_fdinfo(ring.file.get())));
    return requests_.may_stop(is_busy);
  }

  Result<> capture(const Inspection& found) override {
    rings_ = {};
    if (holders_.empty()) return {};
    for (const auto& [inode, holders] : holders_) {
      if (holders.size() > 1) return fail_transient("two of its processes share an io_uring");
      const auto [pid, number] = *holders.begin();
      const Fd pidfd = FERRY_TRY(open_pidfd(pid));
      const Fd file = FERRY_TRY(borrow(pidfd.get(), number));
      IdleRing ring = FERRY_TRY(capture_ring(file.get()));
      for (const auto& [mapped, mapping] : std::views::values(mappings_)) {
        if (mapped != inode) continue;
        FERRY_TRY(check_within_ring(ring, mapping));
        rings_.mappings.push_back(mapping);
      }
      rings_.by_inode.emplace_back(inode, std::move(ring));
    }
    return rank().for_each_frozen(found, [](Frozen& frozen, const InspectedProcess&, Image&) {
      return check_no_registered_rings(frozen.tracee());
    });
  }

  Result<Bytes> save(Streams, TreeImage&) override { return encode(rings_); }

 private:
  std::map<std::uint64_t, std::map<int, int>> holders_;  // a descriptor, by inode and pid
  std::map<std::pair<int, Address>, std::pair<std::uint64_t, RingMapping>> mappings_;
  Rings rings_;
  PassingState requests_;
  LastingStates lasting_;
};

class IoUringDestination : public DestinationPart {
 public:
  using DestinationPart::DestinationPart;

  Result<> load(ByteView section) override {
    rings_ = FERRY_TRY(decode<Rings>(section));
    return {};
  }

  Result<> restore() override {
    if (rings_.by_inode.empty()) return {};
    return rank().for_each([this](RestoreTarget& target, const Image& each) -> Result<> {
      for (const auto& [inode, ring] : rings_.by_inode) {
        const Section claim{"io-uring", encode(inode)};
        for (const Descriptor& descriptor : each.resources.descriptors) {
          const auto* its = std::get_if<Section>(&descriptor.target);
          if (its == nullptr || *its != claim) continue;
          const int number = FERRY_TRY(make_ring(target.tracee(), ring));
          Calls calls(target.tracee());
          calls.attempt(SYS_fcntl, number, F_SETFL, descriptor.flags);
          target.as_socket_owner().fd_passer.renumber(calls, number, descriptor.number);
          FERRY_TRY(calls.run());
        }
      }
      return {};
    });
  }

  // No socket can pass a ring, so restore() has put each in its place.
  Result<Fd> open(ByteView, int) override { return Fd(); }

  // The mappings need the descriptors, and the memory part must not find them in its comparison.
  // map_ring() compares their addresses, as make_ring() has compared the layout.
  Result<> verify() override {
    if (rings_.mappings.empty()) return {};
    FERRY_TRY(guard_against_old_cache());
    return rank().for_each([this](RestoreTarget& target, const Image& each) -> Result<> {
      for (const RingMapping& mapping : rings_.mappings) {
        if (mapping.pid == each.pid) FERRY_TRY(map_ring(target.tracee(), mapping));
      }
      return {};
    });
  }

 private:
  // A ring's requests go past the library, which revalidates each path before its use.
  Result<> guard_against_old_cache() const {
    const Process::State& process = *rank().process;
    if (std::ranges::none_of(std::views::values(rings_.by_inode), has_used_paths) ||
        access(seen_by(process.kept->pid(), old_cache_path).c_str(), F_OK) != 0)
      return {};
    return process.accepted.check(Loss::old_pages,
                                  "it names files in requests to an io_uring, which could see a "
                                  "file server's outdated cache at the destination");
  }

  Rings rings_;
};

}  // namespace

StatePart io_uring_part() {
  return make_part<IoUringSource, IoUringDestination>("io-uring");
}

}  // namespace ferry::image
