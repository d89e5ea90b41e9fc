// Interval timers (alarm, setitimer) and POSIX timers.
#pragma once

#include "image/trace/calls.h"

namespace ferry::image {

struct Countdown {
  Duration left{};  // zero: not running; negative: its signal has been pending for so long
  Duration interval{};
};

struct PosixTimer {
  std::int32_t id = 0;
  std::int32_t clock = 0;
  std::int32_t notification = 0;
  std::int32_t signal = 0;
  std::uint64_t value = 0;
  std::int32_t thread = 0;  // in the process's own ids
  Countdown countdown;
  Duration read_at{};  // on its clock
};

struct Timers {
  std::array<Countdown, 3> interval_timers;
  std::vector<PosixTimer> posix_timers;  // by id
};

// Without their countdowns.
Result<std::vector<PosixTimer>> list_posix_timers(int pid);

// Adds calls that read a timer and its clock.
class TimerQuery {
 public:
  TimerQuery(Calls& calls, const PosixTimer& timer);
  Countdown countdown(const Calls& calls) const;
  Duration now(const Calls& calls) const;

 private:
  Address setting_;
  Address now_;
};

// For timers whose signal is pending, by id: when that was raised, on the timer's clock.
using FirstExpiries = std::map<std::int32_t, Duration>;

Result<Timers> capture_timers(Tracee& tracee, const FirstExpiries& expired);

// A time in the past raises the signal at once, with the overruns since then.
void set_timer_at(Calls& calls, int id, Duration time, Duration interval);

// The threads must exist. The timers do not run yet.
Result<> create_timers(Calls& calls, const Timers& timers);

// Timers that count real time lose `elapsed`, and expire at once if they had no more left.
void start_timers(Calls& calls, const Timers& timers, Duration elapsed);

itimerspec setting_after(const Countdown& countdown, Duration elapsed);

}  // namespace ferry::image
