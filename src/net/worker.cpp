#include "net/worker.h"

#include <condition_variable>
#include <deque>
#include <future>
#include <mutex>
#include <utility>

#include "base/detached.h"

namespace ferry::net {

struct Worker::State : std::enable_shared_from_this<State> {
  std::mutex mutex;
  std::condition_variable changed;
  Loop* loop = nullptr;  // until the Worker is gone
  std::deque<Task> work;
  std::deque<Task> callbacks;  // the loop's thread only

  void serve() {
    while (auto next = take_work()) {
      std::exchange(next, nullptr)();
      const std::lock_guard lock(mutex);
      if (loop) loop->post([self = shared_from_this()] { self->call_back(); });
    }
  }

  Task take_work() {
    std::unique_lock lock(mutex);
    changed.wait(lock, [this] { return !work.empty() || !loop; });
    if (work.empty()) return nullptr;
    auto next = std::move(work.front());
    work.pop_front();
    return next;
  }

  void call_back() {
    if (callbacks.empty()) return;
    const auto done = std::move(callbacks.front());
    callbacks.pop_front();
    done();
  }
};

Worker::Worker(Loop& loop, ThreadStart when) : state_(std::make_shared<State>()) {
  state_->loop = &loop;
  if (when == ThreadStart::at_once) std::ignore = start();
}

Result<> Worker::start() {
  if (has_thread_) return {};
  FERRY_TRY(run_detached([state = state_] { state->serve(); }));
  has_thread_ = true;
  return {};
}

Worker::~Worker() {
  state_->callbacks.clear();
  const std::lock_guard lock(state_->mutex);
  state_->loop = nullptr;
  state_->changed.notify_one();
}

void Worker::wait() {
  if (!has_thread_) return;
  const auto has_run = std::make_shared<std::promise<void>>();
  const std::future<void> turn = has_run->get_future();
  enqueue([has_run] { has_run->set_value(); }, [] {});
  turn.wait();
}

void Worker::enqueue(Task work, Task done) {
  state_->callbacks.push_back(std::move(done));
  if (!has_thread_) return state_->loop->post([state = state_] { state->call_back(); });
  const std::lock_guard lock(state_->mutex);
  state_->work.push_back(std::move(work));
  state_->changed.notify_one();
}

}  // namespace ferry::net
