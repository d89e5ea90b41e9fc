// Made-up time, and the processes that live in it.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "base/time.h"

namespace ferry::simulator {

using Task = std::function<void()>;

class Scheduler {
 public:
  ~Scheduler() { stop(); }

  Instant now() const { return now_; }
  void after(Duration delay, Task task);  // tasks due at the same time run in this order
  bool run_next(Instant limit);           // false if nothing is due by then
  void stop();                            // drops all tasks, and any that this would cause

  // The same for two runs only if they did the same.
  std::uint64_t fingerprint() const { return tasks_ever_ * 31 + now_.time_since_epoch().count(); }

 private:
  struct Event {
    Instant due;
    std::uint64_t number = 0;
    Task task;
  };
  static bool later(const Event& left, const Event& right) {
    return std::tie(left.due, left.number) > std::tie(right.due, right.number);
  }

  Instant now_{};
  std::vector<Event> heap_;
  std::uint64_t tasks_ever_ = 0;
  bool stopped_ = false;
};

// A process. Its tasks wait, in order, while it is paused, and are dropped when it has ended.
class Actor : public std::enable_shared_from_this<Actor> {
 public:
  explicit Actor(Scheduler& scheduler) : scheduler_(scheduler) {}

  void after(Duration delay, Task task);
  void pause() { ++pauses_; }
  void wake();
  void end();

  // The process's one timer. It may ring early, and rings only once.
  void ring_by(Instant deadline, Task task);

 private:
  void catch_up();

  Scheduler& scheduler_;
  std::deque<Task> backlog_;
  int pauses_ = 0;
  bool ended_ = false;
  Instant rings_at_ = never;
};

}  // namespace ferry::simulator
