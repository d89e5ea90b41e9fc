#include "net/loop.h"

#include <asio/executor_work_guard.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <asio/post.hpp>
#include <asio/signal_set.hpp>
#include <asio/steady_timer.hpp>
#include <csignal>

#include "base/timeouts/network.h"
#include "net/loop_state.h"

namespace ferry::net {

Loop::Loop() : state_(std::make_unique<State>(*this)) {
  // OpenSSL writes without MSG_NOSIGNAL, and the death of a peer must not kill this process.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
}

Loop::~Loop() = default;

void Loop::run() {
  const auto even_when_idle = asio::make_work_guard(state_->context);
  state_->context.run();
  state_->context.restart();
}

void Loop::stop() {
  state_->context.stop();
}

void Loop::post(Task task) {
  asio::post(state_->context, std::move(task));
}

struct Timer::State {
  asio::steady_timer timer;
  std::uint64_t setting = 0;  // counts the settings, as asio cannot cancel an expired wait
};

Timer::Timer(Loop& loop) : state_(new State{asio::steady_timer(loop.state().context)}) {}

Timer::~Timer() = default;

void Timer::after(Duration delay, Task task) {
  at(Clock::now() + delay, std::move(task));
}

void Timer::at(Instant instant, Task task) {
  state_->timer.expires_at(instant);
  state_->timer.async_wait([weak = std::weak_ptr(state_), setting = ++state_->setting,
                            task = std::move(task)](asio::error_code) {
    if (!weak.expired() && weak.lock()->setting == setting) task();
  });
}

void Timer::every(Duration period, Task task) {
  after(period, [this, period, task = std::move(task)] {
    every(period, task);
    task();
  });
}

void Timer::cancel() {
  ++state_->setting;
  state_->timer.cancel();
}

struct Watch::State {
  using Descriptor = asio::posix::stream_descriptor;

  // A second request before the first is served replaces it, so waits never pile up.
  static void wait(const std::shared_ptr<State>& state, Descriptor::wait_type type,
                   Task State::* slot, Task task) {
    if (std::exchange((*state).*slot, std::move(task))) return;
    begin_wait(state, type, slot);
  }

  // The kernel may lack the memory to watch one more descriptor. That only delays the task.
  static void begin_wait(const std::shared_ptr<State>& state, Descriptor::wait_type type,
                         Task State::* slot) {
    asio::error_code error;
    if (!state->descriptor.is_open()) std::ignore = state->descriptor.assign(state->fd, error);
    if (error) return wait_again_soon(state, type, slot);
    state->descriptor.async_wait(
        type, [type, slot, weak = std::weak_ptr(state)](asio::error_code failure) {
          if (weak.expired()) return;
          if (failure == asio::error::no_memory) return wait_again_soon(weak.lock(), type, slot);
          const Task ready = std::exchange((*weak.lock()).*slot, nullptr);
          ready();
        });
  }

  static void wait_again_soon(const std::shared_ptr<State>& state, Descriptor::wait_type type,
                              Task State::* slot) {
    auto timer = std::make_shared<asio::steady_timer>(state->descriptor.get_executor(),
                                                      timeouts::watch_retry);
    timer->async_wait([timer, type, slot, weak = std::weak_ptr(state)](asio::error_code) {
      if (!weak.expired()) begin_wait(weak.lock(), type, slot);
    });
  }

  Descriptor descriptor;  // takes `fd` at the first wait
  int fd = -1;
  Task on_readable;
  Task on_writable;
};

Watch::Watch(Loop& loop, int fd) : state_(new State{State::Descriptor(loop.state().context), fd}) {}

Watch::~Watch() {
  state_->descriptor.release();
}

void Watch::when_readable(Task task) {
  State::wait(state_, State::Descriptor::wait_read, &State::on_readable, std::move(task));
}

void Watch::when_writable(Task task) {
  State::wait(state_, State::Descriptor::wait_write, &State::on_writable, std::move(task));
}

struct Signals::State {
  static void wait(const std::shared_ptr<State>& state) {
    state->set.async_wait([weak = std::weak_ptr(state)](asio::error_code error, int number) {
      if (error || weak.expired()) return;
      wait(weak.lock());
      const auto callback = weak.lock()->handle;
      callback(number);
    });
  }

  asio::signal_set set;
  std::function<void(int)> handle;
  sigset_t meant_for_job{};
};

Signals::Signals(Loop& loop, const std::vector<int>& numbers, std::function<void(int)> handle)
    : state_(new State{asio::signal_set(loop.state().context), std::move(handle)}) {
  for (const int number : numbers) {
    state_->set.add(number);
    if (number == SIGUSR1 || number == SIGUSR2 || number == SIGALRM || number == SIGXCPU ||
        number == SIGQUIT)
      sigaddset(&state_->meant_for_job, number);
  }
  State::wait(state_);
}

// Asio now restores the default action, which kills the process. The process is about to exit, and
// a signal that was meant for its job must not replace its exit status.
Signals::~Signals() {
  pthread_sigmask(SIG_BLOCK, &state_->meant_for_job, nullptr);
}

}  // namespace ferry::net
