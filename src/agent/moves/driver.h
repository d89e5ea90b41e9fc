// Runs a move's state machine on the loop: events in, actions out, one at a time and in order.
#pragma once

#include <deque>
#include <utility>

#include "agent/moves/hold_point.h"
#include "protocol/move/timing.h"

namespace ferry::agent {

template <class Machine>
class Driver {
 public:
  using Action = typename Machine::Action;
  using Event = std::function<void(Machine&, Instant now)>;

  Driver(net::Loop& loop, Machine machine)
      : machine_(std::move(machine)), timer_(loop), hold_(loop) {
    timer_.after(0s, [this] { run(); });
  }
  virtual ~Driver() = default;

  // May be called from within an action.
  void feed(Event event) {
    events_.push_back(std::move(event));
    run();
  }

  const Machine& machine() const { return machine_; }
  bool at_rest() const { return !busy_; }

 protected:
  virtual void perform(Action& action) = 0;
  virtual void on_rest() = 0;  // there is nothing more to do for now
  virtual std::string_view hold_point_before(const Action& action) const = 0;
  virtual std::string describe_parties() const = 0;

 private:
  // It wakes this often, and takes waking this much too late for a pause.
  static constexpr Duration watchfulness = 400ms;

  void run() {
    if (std::exchange(busy_, true)) return;
    skip_pause();
    for (collect(); !actions_.empty() || !events_.empty(); collect()) {
      if (actions_.empty()) {
        take(events_)(machine_, Clock::now() - stood_still_);
      } else if (held()) {
        return on_rest();
      } else {
        Action action = take(actions_);
        perform(action);
      }
    }
    busy_ = false;
    await_deadline();
    on_rest();
  }

  void collect() {
    for (Action& action : machine_.take_actions()) actions_.push_back(std::move(action));
  }

  template <class T>
  static T take(std::deque<T>& queue) {
    T front = std::move(queue.front());
    queue.pop_front();
    return front;
  }

  bool held() {
    if (std::exchange(just_released_, false)) return false;
    return hold_.hold(
        hold_point_before(actions_.front()), [this] { return describe_parties(); },
        [this, since = Clock::now()] {
          stood_still_ += Clock::now() - since;
          wake_at_ = never;
          just_released_ = true;
          busy_ = false;
          run();
        });
  }

  void await_deadline() {
    rested_at_ = Clock::now();
    const Instant latest = rested_at_ - stood_still_ + watchfulness;
    wake_at_ = std::max(rested_at_, std::min(machine_.deadline(), latest) + stood_still_);
    timer_.at(wake_at_, [this] { feed([](Machine& machine, Instant now) { machine.tick(now); }); });
  }

  // An agent that was itself paused must not take that time for the other end's silence.
  void skip_pause() {
    const Instant now = Clock::now();
    if (now - watchfulness > std::exchange(wake_at_, never)) {
      stood_still_ += now - rested_at_;
    }
  }

  Machine machine_;
  std::deque<Event> events_;
  std::deque<Action> actions_;
  bool busy_ = false;
  bool just_released_ = false;
  Duration stood_still_{};
  Instant rested_at_;
  Instant wake_at_ = never;
  net::Timer timer_;
  HoldPoint hold_;
};

}  // namespace ferry::agent
