// The event loop of the agent and the command. One thread runs it. Other threads may call only
// post().
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/time.h"

namespace ferry::net {

using Task = std::function<void()>;

class Loop {
 public:
  Loop();  // from here on the process ignores SIGPIPE and SIGXFSZ
  ~Loop();

  void run();  // until stop()
  void stop();
  void post(Task task);

  struct State;
  State& state() { return *state_; }

 private:
  std::unique_ptr<State> state_;
};

// Timer, Watch and Signals never call back after they are cancelled or destroyed. Their own
// callbacks may destroy them.

class Timer {
 public:
  explicit Timer(Loop& loop);
  ~Timer();

  // Each replaces what was set before.
  void after(Duration delay, Task task);
  void at(Instant instant, Task task);
  void every(Duration period, Task task);
  void cancel();

 private:
  struct State;
  std::shared_ptr<State> state_;
};

// Waits on a descriptor that it does not own, and that must outlive it. A descriptor may have only
// one Watch. It makes the descriptor non-blocking. Regular files and /dev/null cannot be watched.
class Watch {
 public:
  Watch(Loop& loop, int fd);
  ~Watch();

  // The task runs once, as soon as the descriptor is ready, which it may be already. A newer task
  // replaces a task that still waits.
  void when_readable(Task task);
  void when_writable(Task task);

 private:
  struct State;
  std::shared_ptr<State> state_;
};

// Handles signals on the loop. The destructor blocks those that warn a job, such as SIGUSR1,
// permanently, so the object should live until the process ends.
class Signals {
 public:
  Signals(Loop& loop, const std::vector<int>& numbers, std::function<void(int)> handle);
  ~Signals();

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace ferry::net
