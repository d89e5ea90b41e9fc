// A window, and MPI's three ways to order the accesses to it: fences, groups and locks. It knows no
// MPI library. A call that returns false does not fit the epoch, and has done nothing.
#pragma once

#include "rank/lent_memory.h"
#include "rank/window/origin.h"
#include "rank/window/target.h"

namespace ferry::rank::window {

// A rank's own part of a window, open to orders for as long as it lives.
class OwnPart {
 public:
  // Of the program's memory.
  OwnPart(void* base, const Bounds& bounds, int ranks);
  // Of new memory, which is lent to the ranks on the node if possible. Null if there is no memory.
  static std::unique_ptr<OwnPart> allocate(const Bounds& bounds, int ranks,
                                           std::size_t alignment = 1);
  // Of memory that all the window's ranks share. This makes the header of `region`.
  OwnPart(const std::shared_ptr<void>& memory, Region region, const Bounds& bounds, int ranks);
  OwnPart(const OwnPart&) = delete;
  ~OwnPart();

  const Region& region() const { return region_; }
  const Address& address() const { return address_; }
  Signals& signals() { return signals_; }

 private:
  OwnPart(std::shared_ptr<void> memory, std::uint64_t lent_at, std::optional<void*> base,
          const Bounds& bounds, int ranks);

  const std::shared_ptr<void> memory_;  // starts with the header
  const Region region_;
  Signals signals_;
  const Address address_;
};

class Window {
 public:
  // Every rank must have made its own part.
  Window(std::unique_ptr<OwnPart> own_part, std::vector<Address> addresses, int own_rank,
         std::vector<Region> shared_regions = {});
  void close();  // collective; only the destructor may follow

  int size() const { return origin_.size(); }
  bool is_accessing() const { return epoch_ > Epoch::fence || locked_targets_ > 0; }

  bool may_access(int target) const {
    return locks_[target] != Lock::none || epoch_ != Epoch::none;
  }
  Origin& origin() { return origin_; }

  void flush(int target, bool remote);
  void flush_all(bool remote);
  static void sync();

  bool fence(bool ends_epochs);

  // With `unchecked`, the program has promised that there is nothing to wait for.
  bool post(const std::vector<int>& origins, bool unchecked);
  bool start(const std::vector<int>& targets, bool unchecked);
  bool complete();
  bool is_posted() const { return posted_origins_.has_value(); }
  bool try_end_exposure();

  bool lock(int target, bool exclusive, bool unchecked);
  bool unlock(int target);
  bool lock_all(bool unchecked);
  bool unlock_all();

 private:
  enum class Lock : std::uint8_t { none, assumed, held };
  enum class LockOnAll : std::uint8_t { assumed, registered, held };
  // The kind of access epoch that is open. Any other kind may replace a fence epoch, because no
  // further fence need follow.
  enum class Epoch : std::uint8_t { none, fence, group, all_locked };

  void flush_and_barrier();
  void register_as_writer();

  const std::unique_ptr<OwnPart> own_part_;
  const int own_rank_;
  Origin origin_;

  std::atomic<Epoch> epoch_ = Epoch::none;
  std::uint64_t barriers_ = 0;
  std::vector<int> started_targets_;
  std::optional<std::uint32_t> posted_origins_;

  std::vector<std::atomic<Lock>> locks_;        // by target
  std::atomic<int> locked_targets_ = 0;         // by MPI_Win_lock
  LockOnAll lock_on_all_ = LockOnAll::assumed;  // valid in that epoch
  std::atomic<bool> is_registered_writer_ = false;
};

}  // namespace ferry::rank::window
