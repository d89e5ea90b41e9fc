#include "image/gate/gate.h"

#include <sys/syscall.h>

#include "base/catching.h"
#include "base/log.h"
#include "base/timeouts/image.h"
#include "image/file_ids/guest_memory.h"
#include "image/gate/rules.h"
#include "image/threads/lone_thread.h"

namespace ferry::image {
namespace {

std::optional<std::int64_t> find_own_locks(int thread) {
  const Result<RemoteMemory> memory = RemoteMemory::open(thread);
  const std::optional<GuestMemory> guest = memory ? GuestMemory::find(*memory) : std::nullopt;
  return guest ? std::optional(guest->usage().own_locks) : std::nullopt;
}

}  // namespace

std::optional<GatePlaces> Gate::places() const {
  const std::scoped_lock lock(mutex_);
  return places_;
}

bool Gate::is_closed() const {
  const std::scoped_lock lock(mutex_);
  return places_.has_value();
}

bool Gate::is_holding() const {
  const std::scoped_lock lock(mutex_);
  return is_holding_;
}

void Gate::await_hold(std::function<void()> held) {
  const std::scoped_lock lock(mutex_);
  on_hold_ = std::move(held);
  if (is_holding_ && on_hold_) std::exchange(on_hold_, nullptr)();
}

void Gate::note_hold(const std::string& reason) {
  const std::scoped_lock lock(mutex_);
  if (!places_ || std::exchange(is_holding_, true)) return;
  log_info("the gate holds {}", reason);
  if (on_hold_) std::exchange(on_hold_, nullptr)();
}

Result<std::unique_ptr<Tracer>> Gate::lend_tracer() {
  std::unique_lock lock(mutex_);
  if (!returned_.wait_for(lock, timeouts::runnable_thread_stop, [this] { return !is_lent_; }))
    return fail_transient("another move has stopped it");
  std::unique_ptr<Tracer> tracer = tracer_ ? std::move(tracer_) : std::make_unique<Tracer>();
  is_lent_ = true;
  return tracer;
}

void Gate::take_tracer(std::unique_ptr<Tracer> tracer) {
  if (!is_closed()) tracer.reset();
  const std::scoped_lock lock(mutex_);
  if (!tracer) places_.reset();
  tracer_ = std::move(tracer);
  is_lent_ = false;
  returned_.notify_one();
}

void Gate::close(GatePlaces places, const ClockOffsets& clocks) {
  CallGate::of_this_thread() = std::make_unique<CallGate>(
      [this, places](const SystemCall& call) {
        if (call.number == SYS_sched_yield) ++yields_;
        if ((is_eased_ && may_pass_eased_gate(call)) || may_pass_gate(call, places)) return true;
        note_hold(fmt::format("thread {} before system call {}", call.thread, call.number));
        return false;
      },
      [clocks](int pid, int thread, Duration slept) {
        const Stop stop{read_clocks(clocks).monotonic, slept};
        return catching([&] { return release_lone_thread(pid, thread, stop); });
      },
      find_own_locks);
  const std::scoped_lock lock(mutex_);
  places_ = std::move(places);
  is_holding_ = false;
}

void Gate::open() {
  CallGate::of_this_thread().reset();
  const std::scoped_lock lock(mutex_);
  places_.reset();
  is_holding_ = false;
  on_hold_ = nullptr;
}

}  // namespace ferry::image
