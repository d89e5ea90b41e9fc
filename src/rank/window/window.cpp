#include "rank/window/window.h"

#include <cstdlib>
#include <utility>

#include "base/timeouts/rank.h"
#include "rank/window/progress.h"

namespace ferry::rank::window {
namespace {

// Null if there is none. Untouched pages stay unused.
std::shared_ptr<void> private_memory(std::size_t bytes, std::size_t alignment) {
  return {std::aligned_alloc(alignment, (bytes / alignment + 1) * alignment), std::free};
}

Region make_region(void* memory, std::optional<void*> base, const Bounds& bounds) {
  auto* const header = new (memory) RegionHeader{.bounds = bounds};
  return {header, reinterpret_cast<std::uintptr_t>(base.value_or(header + 1))};
}

// A program may wait for another rank's order by flushing or locking in a loop, so those calls must
// serve orders. But a poll costs several times what a direct access does, so polls become rare
// once no order has come for long. Calls are counted and not timed, so that a twin polls where its
// rank did.
void serve_orders_sometimes() {
  constexpr std::uint64_t attentive_calls = 1024;
  constexpr std::uint64_t calls_per_rare_poll = 32;
  [[gnu::tls_model("initial-exec")]] constinit thread_local std::uint64_t quiet_calls = 0;
  if (Target::has_served.load(std::memory_order_relaxed) && Target::has_served.exchange(false))
    quiet_calls = 0;
  ++quiet_calls;
  if (quiet_calls < attentive_calls || quiet_calls % calls_per_rare_poll == 0)
    make_progress(Poll::never_sleeps);
}

}  // namespace

OwnPart::OwnPart(std::shared_ptr<void> memory, std::uint64_t lent_at, std::optional<void*> base,
                 const Bounds& bounds, int ranks)
    : memory_(std::move(memory)),
      region_(make_region(memory_.get(), base, bounds)),
      signals_(ranks),
      address_{Endpoint::instance().rank(), Target::instance().add(region_, signals_), lent_at} {}

OwnPart::OwnPart(void* base, const Bounds& bounds, int ranks)
    : OwnPart(std::make_shared<RegionHeader>(), Address::not_lent, base, bounds, ranks) {}

OwnPart::OwnPart(const std::shared_ptr<void>& memory, Region region, const Bounds& bounds,
                 int ranks)
    : OwnPart({memory, region.header}, Address::not_lent, reinterpret_cast<void*>(region.base),
              bounds, ranks) {}

// Lent memory starts on a page, and can promise no more.
std::unique_ptr<OwnPart> OwnPart::allocate(const Bounds& bounds, int ranks, std::size_t alignment) {
  constexpr std::size_t page_bytes = 4 * kibibyte;
  alignment = std::max(alignment, alignof(RegionHeader));
  const std::size_t lead_bytes = std::max(alignment, sizeof(RegionHeader));
  const std::size_t gap_bytes = lead_bytes - sizeof(RegionHeader);
  LentMemory::Block block;
  if (ranks > 1 && alignment <= page_bytes)
    block = LentMemory::instance().allocate(lead_bytes + bounds.bytes);
  const std::uint64_t lent_at = block.memory ? block.offset + gap_bytes : Address::not_lent;
  if (!block.memory) block.memory = private_memory(lead_bytes + bounds.bytes, alignment);
  if (!block.memory) return nullptr;
  void* const header = static_cast<std::byte*>(block.memory.get()) + gap_bytes;
  return std::unique_ptr<OwnPart>(
      new OwnPart({block.memory, header}, lent_at, std::nullopt, bounds, ranks));
}

OwnPart::~OwnPart() {
  Target::instance().remove(address_.window);
}

Window::Window(std::unique_ptr<OwnPart> own_part, std::vector<Address> addresses, int own_rank,
               std::vector<Region> shared_regions)
    : own_part_(std::move(own_part)),
      own_rank_(own_rank),
      origin_(std::move(addresses), own_rank, own_part_->region(), std::move(shared_regions)),
      locks_(size()) {}

void Window::close() {
  flush_and_barrier();
  origin_.flush_all(false);
}

void Window::flush(int target, bool remote) {
  origin_.flush(target, remote);
  serve_orders_sometimes();
}

void Window::flush_all(bool remote) {
  origin_.flush_all(remote);
  serve_orders_sometimes();
}

void Window::sync() {
  std::atomic_thread_fence(std::memory_order_seq_cst);
  serve_orders_sometimes();
}

bool Window::fence(bool ends_epochs) {
  if (is_accessing()) return false;
  epoch_ = ends_epochs ? Epoch::none : Epoch::fence;
  flush_and_barrier();
  return true;
}

// A dissemination barrier.
void Window::flush_and_barrier() {
  origin_.flush_all(true);
  ++barriers_;
  for (std::uint32_t round = 0; std::int64_t{1} << round < size(); ++round) {
    origin_.signal((own_rank_ + (1 << round)) % size(), Action::Kind::barrier, round);
    progress_until([&] { return own_part_->signals().barriers[round] >= barriers_; });
  }
}

bool Window::post(const std::vector<int>& origins, bool unchecked) {
  if (is_posted()) return false;
  posted_origins_ = origins.size();
  if (unchecked) return true;
  for (const int origin : origins) origin_.signal(origin, Action::Kind::begin_exposure, own_rank_);
  return true;
}

bool Window::start(const std::vector<int>& targets, bool unchecked) {
  if (is_accessing()) return false;
  epoch_ = Epoch::group;
  started_targets_ = targets;
  if (unchecked) return true;
  for (const int target : started_targets_) {
    auto& exposures = own_part_->signals().exposures[target];
    progress_until([&] { return exposures > 0; });
    --exposures;
  }
  return true;
}

bool Window::complete() {
  if (epoch_ != Epoch::group) return false;
  epoch_ = Epoch::none;
  for (const int target : started_targets_) origin_.signal(target, Action::Kind::end_access);
  origin_.flush_all(false);
  return true;
}

bool Window::try_end_exposure() {
  auto& ended_accesses = own_part_->signals().ended_accesses;
  if (ended_accesses < *posted_origins_) return false;
  ended_accesses -= *std::exchange(posted_origins_, std::nullopt);
  return true;
}

bool Window::lock(int target, bool exclusive, bool unchecked) {
  if (epoch_ > Epoch::fence || locks_[target] != Lock::none) return false;
  if (!unchecked && exclusive && !is_registered_writer_) register_as_writer();
  if (!unchecked) origin_.lock(target, exclusive);
  locks_[target].store(unchecked ? Lock::assumed : Lock::held, std::memory_order_release);
  ++locked_targets_;
  return true;
}

void Window::register_as_writer() {
  while (!origin_.ask_register(Action::Kind::register_writer)) progress_for(timeouts::lock_retry);
  is_registered_writer_ = true;
}

bool Window::unlock(int target) {
  const Lock state = locks_[target];
  if (state == Lock::none || epoch_ == Epoch::all_locked) return false;
  locks_[target].store(Lock::none, std::memory_order_release);
  --locked_targets_;
  if (state == Lock::held) origin_.begin_unlock(target);
  flush(target, true);
  return true;
}

bool Window::lock_all(bool unchecked) {
  if (is_accessing()) return false;
  epoch_ = Epoch::all_locked;
  if (unchecked) {
    lock_on_all_ = LockOnAll::assumed;
  } else if (origin_.ask_register(Action::Kind::join_readers_of_all)) {
    lock_on_all_ = LockOnAll::registered;
  } else {
    origin_.flush_all(true);  // so that only requests for locks are open
    origin_.lock_every_target();
    lock_on_all_ = LockOnAll::held;
  }
  return true;
}

bool Window::unlock_all() {
  if (epoch_ != Epoch::all_locked) return false;
  epoch_ = Epoch::none;
  for (int target = 0; lock_on_all_ == LockOnAll::held && target < size(); ++target)
    origin_.begin_unlock(target);
  flush_all(true);
  if (lock_on_all_ == LockOnAll::registered)
    origin_.ask_register(Action::Kind::leave_readers_of_all);
  return true;
}

}  // namespace ferry::rank::window
