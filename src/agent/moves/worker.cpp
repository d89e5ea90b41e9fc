#include "agent/moves/worker.h"

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <utility>

namespace ferry::agent {

struct Worker::State : std::enable_shared_from_this<State> {
  std::mutex mutex;
  std::condition_variable changed;
  net::Loop* loop = nullptr;  // until the Worker is gone
  std::deque<std::function<Result<>()>> work;
  std::deque<std::function<void(Result<>)>> callbacks;  // the loop's thread only

  void serve() {
    while (auto next = take_work()) {
      Result<> result = std::exchange(next, nullptr)();
      const std::lock_guard lock(mutex);
      if (loop) loop->post([self = shared_from_this(), result] { self->call_back(result); });
    }
  }

  std::function<Result<>()> take_work() {
    std::unique_lock lock(mutex);
    changed.wait(lock, [this] { return !work.empty() || !loop; });
    if (work.empty()) return nullptr;
    auto next = std::move(work.front());
    work.pop_front();
    return next;
  }

  void call_back(const Result<>& result) {
    if (callbacks.empty()) return;
    const auto done = std::move(callbacks.front());
    callbacks.pop_front();
    if (done) done(result);
  }
};

Worker::Worker(net::Loop& loop) : state_(std::make_shared<State>()) {
  state_->loop = &loop;
  std::thread([state = state_] { state->serve(); }).detach();
}

Worker::~Worker() {
  state_->callbacks.clear();
  const std::lock_guard lock(state_->mutex);
  state_->loop = nullptr;
  state_->changed.notify_one();
}

void Worker::run(std::function<Result<>()> work, std::function<void(Result<>)> done) {
  state_->callbacks.push_back(std::move(done));
  const std::lock_guard lock(state_->mutex);
  state_->work.push_back(std::move(work));
  state_->changed.notify_one();
}

}  // namespace ferry::agent
