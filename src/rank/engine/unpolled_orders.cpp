// A window's orders are carried out in the program's polls. If it makes none, the service thread
// steps in, since a call within a node would have needed nothing of its target either.
#include "base/timeouts/rank.h"
#include "rank/engine/engine.h"
#include "rank/replay/log.h"

namespace ferry::rank {
namespace {

static_assert(static_cast<std::uint8_t>(Lane::window) == protocol::channel::order_lane);

// The agent must not wait for long.
constexpr int orders_per_turn_max = 64;

bool is_recording() {
  return (replay_control.requests & replay::record) != 0 &&
         replay_control.state == replay::LogState::open;
}

// No twin repeats the service thread's work. So the program gets more time while its calls are
// recorded, and none of that work is half done in a snapshot.
Duration patience() {
  const bool in_replay = is_recording() || (replay_control.requests & replay::park) != 0;
  return in_replay ? timeouts::unpolled_orders_in_replay : timeouts::unpolled_orders;
}

}  // namespace

// Only while the rank is not flushed: a wrong order stops the job, and that report would wait for
// this thread to resume.
void Engine::serve_unpolled_orders(Lock& lock) {
  const Instant now = Clock::now();
  if (std::exchange(program_polled_, false)) program_last_polled_ = now;
  orders_due_at_ = never;
  for (int order = 0; loans_ == Loans::allowed && mailbox_.has_target_completion(); ++order) {
    if (order == orders_per_turn_max) return void(orders_due_at_ = now);
    if (!try_to_serve_order(lock, now))
      return void(orders_due_at_ = now + timeouts::unpolled_orders);
  }
}

bool Engine::try_to_serve_order(Lock& lock, Instant now) {
  replay_control.serving = 1;
  const bool is_due = !program_polled_ && now - program_last_polled_ >= patience();
  if (is_due) {
    if (is_recording()) replay_control.state = replay::LogState::unpolled_orders;
    const Completion completion = mailbox_.take_target_completion();
    lock.unlock();
    static_cast<Listener*>(completion.context)->handle(completion);
    lock.lock();
    program_called_ = false;  // those calls were this thread's
    progress();
    program_wakeup_.wake();
  }
  replay_control.serving = 0;
  return is_due;
}

}  // namespace ferry::rank
