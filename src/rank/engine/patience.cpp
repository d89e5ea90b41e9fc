#include "rank/engine/patience.h"

#include <algorithm>
#include <utility>

namespace ferry::rank {
namespace {

// A round that takes longer had work between its polls.
constexpr Duration idle_round_max = Patience::polls_in_round * 10us;

// A yield that takes longer has let another thread run, and no mere interrupt or the service
// thread.
constexpr Duration lone_yield_max = 200us;
constexpr Duration core_shared_max = 500ms;

// An answer from a peer that runs comes sooner than this.
constexpr Duration yield_after = 20us;

// Long enough for a peer to wake up and answer.
constexpr Duration shared_spin_for = 60us;

constexpr Duration sleep_min = 2ms;
constexpr Duration sleep_max = 100ms;

}  // namespace

Patience::Advice Patience::advise(Instant now) {
  const bool first_round = vain_polls_ <= polls_in_round;
  const Duration round = now - std::exchange(round_began_, now);
  const bool worked = round > idle_round_max;
  if (first_round || worked) wait_began_ = now;
  if (!first_round && !worked) idle_time_ += round;
  if (first_round)
    waits_slept_in_a_row_ = std::exchange(slept_in_wait_, false) ? waits_slept_in_a_row_ + 1 : 0;
  if (worked && !first_round) return Advice::spin;
  const Duration waited = now - wait_began_;
  if (waited >= spin_limit()) {
    slept_in_wait_ = true;
    return Advice::sleep;
  }
  return waited > yield_after && !shares_core() ? Advice::yield : Advice::spin;
}

// The core may be shared with a stranger while the peers run on theirs. Then a short spin still
// pays, so it is kept up while it ends waits, and tried again now and then when it does not.
Duration Patience::spin_limit() const {
  if (!shares_core()) return spin_for;
  const bool promising = waits_slept_in_a_row_ < 3 || waits_slept_in_a_row_ % 32 == 0;
  return promising ? shared_spin_for : Duration::zero();
}

// Where a core is shared, spinning takes it from the very rank that is waited for. One slow yield
// may be chance, so the verdict lasts as the evidence is strong, and longer if it is borne out.
void Patience::yielded(Instant now) {
  const Instant began = std::exchange(round_began_, now);
  if (now - began < lone_yield_max) {
    idle_time_ += now - began;
    return;
  }
  const bool borne_out = began - core_shared_until_ < core_shared_for_ + 1ms;
  const Duration before = borne_out ? core_shared_for_ : Duration::zero();
  core_shared_for_ = std::min(4 * before + 8 * (now - began), core_shared_max);
  core_shared_until_ = now + core_shared_for_;
}

Instant Patience::wake_at() const {
  // Hundreds of ranks that wake for nothing would fill the cores that they share.
  const Duration least = shares_core() ? core_shared_for_ : Duration::zero();
  const Duration waited = round_began_ - wait_began_;
  return round_began_ + std::clamp(std::max(least, waited / 2), sleep_min, sleep_max);
}

}  // namespace ferry::rank
