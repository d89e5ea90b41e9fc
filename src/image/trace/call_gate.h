// Lets the threads of a rank run under ptrace, and holds each before a system call that it must not
// make yet. It lives on a Tracer's thread. While it does, a Tracee takes its threads from the gate
// in place of attaching, and gives them back in place of detaching, so none runs unseen.
//
// A held thread has not begun its call. It goes on after the next stop of its process.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>

#include "base/result.h"
#include "base/time.h"
#include "image/trace/put_off_signals.h"

namespace ferry::image {

struct SystemCall {
  int thread = 0;
  std::uint64_t number = 0;
  std::array<std::uint64_t, 6> arguments{};
};

class CallGate {
 public:
  using Judge = std::function<bool(const SystemCall&)>;  // true lets it pass
  // For a thread that has been handed over: undoes the interruption of its call, and admits it.
  using Repair = std::function<Result<>(int process, int thread, Duration slept)>;

  CallGate(Judge may_pass, Repair repair, PutOffSignals::FindLocks find_locks)
      : may_pass_(std::move(may_pass)),
        repair_(std::move(repair)),
        put_off_(std::move(find_locks)) {}

  static std::unique_ptr<CallGate>& of_this_thread();  // null if it has none
  static bool can_exempt(int stopped_thread);  // whether the kernel lets the library's polls by

  void admit(int process, int thread, bool has_stop_signal = false);  // which is stopped
  void admit_interrupted(int process, int thread);                    // which has yet to stop

  bool has(int thread) const { return threads_.contains(thread); }

  // The thread then reports a PTRACE_EVENT_STOP, perhaps after other stops. The caller passes those
  // to call_off(), and delivers the signal that it returns.
  void hand_over(int thread);
  long call_off(int process, int thread, int wait_status);
  void undo_changes(int thread);  // once it has stopped

  bool take_report(int thread, int wait_status);  // false if the thread is not the gate's
  void take_pending_reports();
  void serve_for(Duration time);
  void repair_calls();  // only while no Tracee has a thread
  bool has_threads() const { return !threads_.empty(); }

  void let_all_pass();  // from now on, and those that are held

 private:
  // In the last two a thread is stopped, and in the two before it is about to stop.
  enum class Stage : std::uint8_t { running, entering, turned_away, held, interrupted };

  struct Thread {
    int process = 0;
    Stage stage = Stage::running;
    bool is_exempting = false;
    std::uint64_t call = 0;  // the last that has passed
    Instant called_at = Clock::now();
  };
  struct Process {
    std::uint64_t own_call = 0;  // the address after the library's instruction, once it is seen
    bool may_exempt = false;
  };

  void start(int id, Thread& thread);
  void on_call_entry(int id, Thread& thread);
  void on_call_exit(int id, Thread& thread);
  void on_signal(int id, Thread& thread, int signal);
  void on_stop(int id, Thread& thread, int signal);
  bool passes(const SystemCall& call) const { return lets_all_pass_ || may_pass_(call); }
  static void follow_calls(int id, Thread& thread, long signal = 0);
  bool may_put_off(int process, int id, int signal);
  bool try_exempting(int id, Thread& thread);

  Judge may_pass_;
  Repair repair_;
  PutOffSignals put_off_;
  bool lets_all_pass_ = false;
  std::map<int, Thread> threads_;
  std::map<int, Process> processes_;
};

}  // namespace ferry::image
