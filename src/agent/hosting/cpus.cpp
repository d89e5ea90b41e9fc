#include "agent/hosting/cpus.h"

#include <fcntl.h>

#include <algorithm>

#include "agent/hosting/cpu_places.h"
#include "base/fd.h"

namespace ferry::agent {
namespace {

using Kind = protocol::Binding::Kind;

// A claim on a CPU is a lock on one byte of /dev/full. Every user and every network namespace sees
// that file, nothing has to be cleared away, and the kernel frees the claims of an agent that dies.
// /dev/null would not do, as programs lock it when it stands for their log.
class CpuLocks {
 public:
  ~CpuLocks() { unlock_all(); }  // a forked child may hold the descriptor too

  // All of them or none.
  bool try_lock(std::span<const Cpu> cpus) {
    const auto lock = [this](const Cpu& cpu) { return set(F_WRLCK, first_byte + cpu.number(), 1); };
    if (std::ranges::any_of(cpus, [this](const Cpu& cpu) { return is_taken(cpu); })) return false;
    if (std::ranges::all_of(cpus, lock)) return true;
    unlock_all();
    return false;
  }

 private:
  static constexpr off_t first_byte = 0x6665'7272'7900'0000;  // "ferry"

  // Each change of a lock waits for any reader of /proc/locks, which can take half a second on a
  // busy host. A question does not wait, and the event loop may have to try every CPU.
  bool is_taken(const Cpu& cpu) const {
    flock lock{
        .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = first_byte + cpu.number(), .l_len = 1};
    return fcntl(file_.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
  }

  void unlock_all() { set(F_UNLCK, 0, 0); }

  bool set(short type, off_t start, off_t length) {
    const flock lock{.l_type = type, .l_whence = SEEK_SET, .l_start = start, .l_len = length};
    return fcntl(file_.get(), F_OFD_SETLK, &lock) == 0;
  }

  Fd file_ = open_file("/dev/full", O_WRONLY).value_or(Fd());
};

CpuClaim claim_first_free(std::span<const CpuPlace> places, std::size_t own) {
  const auto locks = std::make_shared<CpuLocks>();
  for (std::size_t offset = 0; offset < places.size(); ++offset) {
    const CpuPlace& place = places[(own + offset) % places.size()];
    if (!place.own.empty() && locks->try_lock(place.own)) return {place.bound, locks};
  }
  return {.warning = places.empty() ? "the node has too few CPUs for its ranks"
                                    : "other ranks hold the CPUs that it could have"};
}

// The user's lists may overlap, and are obeyed all the same.
CpuClaim claim_listed(const CpuPlace& place) {
  if (place.own.empty()) return {.warning = "the node does not offer all the CPUs of its list"};
  const auto locks = std::make_shared<CpuLocks>();
  locks->try_lock(place.own);
  return {place.bound, locks};
}

}  // namespace

CpuClaim claim_cpus(const protocol::JobSpec& spec, const CpuTopology& topology, Rank rank,
                    const protocol::Seat& seat, ClaimFor purpose) {
  const protocol::Binding& binding = spec.part_of(rank).binding;
  if (binding.kind == Kind::none) return {};
  const std::size_t own = binding.kind == Kind::core_lists ? rank : seat.local_rank;
  std::vector<CpuPlace> places = find_cpu_places(binding, topology, seat.neighbours.size());
  // A smaller node can still bind a few of a large node's ranks.
  if (places.empty() && purpose == ClaimFor::move && binding.kind == Kind::by_level) {
    places = find_cpu_places(binding, topology, 1);
  }
  const bool is_listed = !binding.lists.empty() && purpose == ClaimFor::launch;
  CpuClaim claim =
      is_listed ? claim_listed(places[own % places.size()]) : claim_first_free(places, own);
  const bool has_empty_list =
      is_listed && binding.lists[own % places.size()] == protocol::CpuList{};
  if (!binding.requested || has_empty_list) claim.warning.clear();
  return claim;
}

}  // namespace ferry::agent
