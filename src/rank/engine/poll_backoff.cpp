#include "rank/engine/poll_backoff.h"

#include <algorithm>
#include <utility>

#include "base/timeouts/rank.h"

namespace ferry::rank {
namespace {

constexpr Duration idle_round_max = PollBackoff::polls_in_round * timeouts::idle_poll_max;

constexpr unsigned turns_max = 64;
constexpr unsigned turns_that_excuse_slow_yield = 8;
// The kernel often leaves the core with a thread that yields, though another is ready.
constexpr unsigned lone_yields_max = 256;

}  // namespace

PollBackoff::Advice PollBackoff::advise(Instant now, bool awaits_link) {
  const bool first_round = rounds_++ == 0;
  const Duration round = now - std::exchange(round_began_, now);
  const bool tested = std::exchange(tested_, false);
  if (first_round) {
    wait_began_ = now;
    yield_at_ = now + timeouts::yield_interval;
    waits_slept_in_a_row_ = std::exchange(slept_in_wait_, false) ? waits_slept_in_a_row_ + 1 : 0;
  } else if (round > idle_round_max) {
    return Advice::spin;  // the program has worked between the polls, or was interrupted
  } else {
    idle_time_ += round;
  }
  if (!tested && open_tests_ == 0 && should_sleep(awaits_link)) {
    slept_in_wait_ = true;
    return Advice::sleep;
  }
  // On a shared core a yield costs a whole time slice, so the short spin before a sleep has none.
  const Instant yield_at = shares_core() ? wait_began_ + timeouts::shared_core_spin : yield_at_;
  return takes_turns() || now > yield_at ? Advice::yield : Advice::spin;
}

// An unrelated process may share the core while the peers run on their own cores. A short spin then
// still pays. So the thread spins as long as spinning ends waits, and otherwise tries it only now
// and then.
bool PollBackoff::should_sleep(bool awaits_link) const {
  if (round_began_ < awake_until_) return false;
  const Duration waited = round_began_ - wait_began_;
  if (takes_turns()) return awaits_link || waited >= timeouts::yielding_max;
  const bool promising = waits_slept_in_a_row_ < 3 || waits_slept_in_a_row_ % 32 == 0;
  return shares_core() && (!promising || waited >= timeouts::shared_core_spin);
}

// MPI has waited for something else, such as a file, whose end would not wake a sleeping thread.
void PollBackoff::note_wait_without_message() {
  awake_until_ = round_began_ + timeouts::awake_after_other_wait;
}

void PollBackoff::slept(Instant now) {
  idle_time_ += now - std::exchange(round_began_, now);
}

// A yield is also slow if the process was stopped in it, as by a move. That says nothing of the
// core.
void PollBackoff::yielded(Instant now, bool another_ran) {
  const Instant began = std::exchange(round_began_, now);
  yield_at_ = now + timeouts::yield_interval;
  if (now - began < timeouts::quick_yield_max) {
    idle_time_ += now - began;
    note_quick_yield(another_ran && now - began >= timeouts::yield_to_another_min);
  } else if (another_ran) {
    note_slow_yield(began, now);
  }
}

// Among a few ranks that mostly wait, a yield is the cheapest way to pass the core on.
void PollBackoff::note_quick_yield(bool was_turn) {
  if (was_turn) {
    // One turn late in a wait, such as the service thread's, must not lead to a sleep.
    if (!takes_turns()) wait_began_ = round_began_;
    turns_ = std::min(turns_ + 1, turns_max);
    lone_yields_left_ = lone_yields_max;
  } else if (takes_turns() && --lone_yields_left_ == 0) {
    turns_ = 0;
  }
}

// A thread that computes keeps the core for a time slice, and gives way only to a thread that wakes
// from sleep. So a slow yield means that the core is shared, and sleeping is better than yielding.
// One slow yield may be chance. So the core counts as shared for a time that grows with the length
// of the yield, and with each repeat.
void PollBackoff::note_slow_yield(Instant began, Instant now) {
  if (turns_ >= turns_that_excuse_slow_yield) {
    turns_ -= turns_that_excuse_slow_yield;
    return;
  }
  turns_ = lone_yields_left_ = 0;
  const bool confirmed =
      began - core_shared_until_ < core_shared_for_ + timeouts::core_shared_margin;
  const Duration before = confirmed ? core_shared_for_ : Duration::zero();
  core_shared_for_ = std::min(4 * before + 8 * (now - began), timeouts::core_shared_max);
  core_shared_until_ = now + core_shared_for_;
}

Instant PollBackoff::wake_at() const {
  // Hundreds of ranks that wake without need would load the cores that they share.
  const Duration least = shares_core() ? core_shared_for_ : Duration::zero();
  const Duration waited = round_began_ - wait_began_;
  return round_began_ +
         std::clamp(std::max(least, waited / 2), timeouts::sleep_min, timeouts::sleep_max);
}

}  // namespace ferry::rank
