#include "rank/engine/patience.h"

#include <algorithm>
#include <utility>

namespace ferry::rank {
namespace {

// A round that takes longer had work between its polls.
constexpr Duration idle_round_max = Patience::polls_in_round * 10us;

// A yield that takes longer has let another thread run.
constexpr Duration lone_yield_max = 25us;
constexpr Duration core_shared_min = 200us;
constexpr Duration core_shared_max = 200ms;

// An answer from a peer that runs comes sooner than this.
constexpr Duration yield_after = 20us;

constexpr Duration sleep_min = 2ms;
constexpr Duration sleep_max = 20ms;

}  // namespace

Patience::Advice Patience::advise(Instant now) {
  const bool first_round = vain_polls_ <= polls_in_round;
  const bool worked = now - std::exchange(round_began_, now) > idle_round_max;
  if (first_round || worked) wait_began_ = now;
  if (worked && !first_round) return Advice::spin;
  if (now < core_shared_until_ || now - wait_began_ > spin_for) return Advice::sleep;
  return now - wait_began_ > yield_after ? Advice::yield : Advice::spin;
}

// Where a core is shared, spinning takes it from the very rank that is waited for. One slow yield
// may be chance, so the verdict lasts longer each time that it is borne out soon.
void Patience::yielded(Instant now) {
  const Instant began = std::exchange(round_began_, now);
  if (now - began < lone_yield_max) return;
  const bool borne_out = began - core_shared_until_ < core_shared_for_ + 1ms;
  core_shared_for_ = borne_out ? std::min(4 * core_shared_for_, core_shared_max) : core_shared_min;
  core_shared_for_ = std::max(core_shared_for_, core_shared_min);
  core_shared_until_ = now + core_shared_for_;
}

Instant Patience::wake_at() const {
  return round_began_ + std::clamp((round_began_ - wait_began_) / 2, sleep_min, sleep_max);
}

}  // namespace ferry::rank
