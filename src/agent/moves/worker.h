// A thread for one move's blocking calls, so that the loop never waits.
#pragma once

#include "base/result.h"
#include "net/loop.h"

namespace ferry::agent {

class Worker {
 public:
  explicit Worker(net::Loop& loop);

  // Does not wait. What is queued still runs, so work must own all it uses; no `done` follows.
  ~Worker();

  // In order. `work` is destroyed on the worker's thread, and then `done` is called on the loop's.
  void run(std::function<Result<>()> work, std::function<void(Result<>)> done = nullptr);

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace ferry::agent
