// One rank's gate; see docs/internals/gate.md. While it is closed, it keeps the rank's tracer
// between stops. Any thread may use it.
#pragma once

#include <atomic>
#include <condition_variable>
#include <optional>

#include "image/gate/places.h"
#include "image/threads/clocks.h"
#include "image/trace/tracer.h"

namespace ferry::image {

class Gate {
 public:
  std::optional<GatePlaces> places() const;  // none if it is open
  bool is_closed() const;

  // Whether a thread has been held since the gate closed or arrived here.
  bool is_holding() const;
  // `held` is called once when that is so, on any thread. It must not use the gate.
  void await_hold(std::function<void()> held);
  void note_hold(const std::string& reason);        // has no effect on an open gate
  std::uint64_t yields() const { return yields_; }  // the calls of sched_yield that it has stopped

  // For one stop: the gate's tracer, or a new one. It waits for the end of another stop.
  Result<std::unique_ptr<Tracer>> lend_tracer();
  // After each loan, and at an arrival. It ends the tracer if the gate is open.
  void take_tracer(std::unique_ptr<Tracer> tracer);

  // On the tracer's thread, while all the rank's threads are stopped.
  void close(GatePlaces places, const ClockOffsets& clocks);
  void open();
  void ease() { is_eased_ = true; }  // for good; see may_pass_eased_gate()

 private:
  mutable std::mutex mutex_;
  std::condition_variable returned_;
  std::optional<GatePlaces> places_;
  bool is_holding_ = false;
  std::atomic<std::uint64_t> yields_ = 0;
  std::function<void()> on_hold_;
  std::atomic<bool> is_eased_ = false;
  bool is_lent_ = false;
  std::unique_ptr<Tracer> tracer_;  // whose end kills the rank
};

}  // namespace ferry::image
