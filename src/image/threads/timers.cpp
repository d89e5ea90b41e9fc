#include "image/threads/timers.h"

#include <sys/time.h>

#include <algorithm>

#include "image/proc.h"
#include "image/threads/clocks.h"
#include "image/threads/thread.h"

namespace ferry::image {
namespace {

// The kernel assigns ids in order, so restoring an id takes that many calls.
constexpr int timer_id_max = 100'000;

// "ID: 0", "signal: 14/00000000004a3f10", "notify: signal/tid.1234" and "ClockID: 1".
Result<PosixTimer> parse_timer(std::string_view text) {
  const std::string_view signal = value_after(text, "signal");
  const std::string_view notify = value_after(text, "notify");
  PosixTimer timer{.id = static_cast<int>(leading_number(value_after(text, "ID"))),
                   .clock = static_cast<int>(leading_number(value_after(text, "ClockID"))),
                   .notification = notify.starts_with("none") ? SIGEV_NONE : SIGEV_SIGNAL,
                   .signal = static_cast<int>(leading_number(signal)),
                   .value = leading_number(signal.substr(signal.find('/') + 1), 16)};
  if (const std::size_t mark = notify.find("/tid."); mark != notify.npos) {
    timer.notification = SIGEV_THREAD_ID;
    timer.thread =
        FERRY_TRY(own_thread_id(static_cast<int>(leading_number(notify.substr(mark + 5)))));
  }
  if (timer.id > timer_id_max) return fail("it has made over {} POSIX timers", timer_id_max);
  return timer;
}

template <class Setting>
Countdown countdown_at(const Calls& calls, Address address) {
  const auto setting = calls.fetch<Setting>(address);
  return {to_duration(setting.it_value), to_duration(setting.it_interval)};
}

// The thread whose running uses up the timer's time. One that stands still is started for this.
Result<std::optional<int>> find_counted_thread(Tracee& tracee, const PosixTimer& timer) {
  const bool stands_still = timer.countdown.left == 0s;
  for (const auto& [thread, context] : tracee.threads()) {
    Calls calls(tracee, thread);
    const auto set = [&](time_t seconds) {
      const itimerspec setting{to_timespec(timer.countdown.interval), {seconds, 0}};
      if (stands_still) calls.attempt(SYS_timer_settime, timer.id, 0, calls.place(setting), 0);
    };
    set(INT32_MAX);
    const TimerQuery before(calls, timer);
    const TimerQuery after(calls, timer);
    set(0);
    FERRY_TRY(calls.run());
    if (before.countdown(calls).left != after.countdown(calls).left) return own_thread_id(thread);
  }
  return std::nullopt;
}

// /proc does not tell whose CLOCK_THREAD_CPUTIME_ID a timer counts. To set one that has expired
// would drop its pending signal.
Result<> name_counted_thread(Tracee& tracee, PosixTimer& timer) {
  if (timer.clock != clock_of_thread(0) && timer.clock != CLOCK_THREAD_CPUTIME_ID) return {};
  if (tracee.threads().size() == 1) return {};
  if (timer.countdown.left == 0s && timer.notification != SIGEV_NONE &&
      FERRY_TRY(is_signal_pending(tracee, timer.signal)))
    return fail_transient("it has yet to take the signal of a timer on a thread's CPU clock");
  if (const auto thread = FERRY_TRY(find_counted_thread(tracee, timer))) {
    timer.clock = clock_of_thread(*thread);
  } else if (timer.thread != 0) {  // it may be about to expire
    timer.clock = clock_of_thread(timer.thread);
  }
  return {};
}

// The monotonic clocks go on from the source's readings, and the others are this host's own.
Duration expiry_of(const PosixTimer& timer, Duration elapsed) {
  const bool goes_on = timer.clock == CLOCK_MONOTONIC || timer.clock == CLOCK_BOOTTIME;
  return (goes_on ? timer.read_at : read_clock(timer.clock) - elapsed) + timer.countdown.left;
}

}  // namespace

Result<std::vector<PosixTimer>> list_posix_timers(int pid) {
  const std::string text = FERRY_TRY(read_proc(pid, "timers"));
  std::vector<PosixTimer> timers;
  for (std::size_t start = 0; start < text.size();
       start = std::min(text.find("\nID:", start + 1), text.size())) {
    timers.push_back(FERRY_TRY(parse_timer(std::string_view(text).substr(start))));
  }
  std::ranges::sort(timers, {}, &PosixTimer::id);
  return timers;
}

TimerQuery::TimerQuery(Calls& calls, const PosixTimer& timer)
    : setting_(calls.place(itimerspec{})), now_(calls.place(timespec{})) {
  calls.add("read a timer", SYS_timer_gettime, timer.id, setting_);
  calls.attempt(SYS_clock_gettime, timer.clock, now_);  // its thread may have ended
}

Countdown TimerQuery::countdown(const Calls& calls) const {
  return countdown_at<itimerspec>(calls, setting_);
}

Duration TimerQuery::now(const Calls& calls) const {
  return to_duration(calls.fetch<timespec>(now_));
}

void set_timer_at(Calls& calls, int id, Duration time, Duration interval) {
  const itimerspec setting{to_timespec(interval), to_timespec(at_least_an_instant(time))};
  calls.add("start a timer", SYS_timer_settime, id, TIMER_ABSTIME, calls.place(setting), 0);
}

Result<Timers> capture_timers(Tracee& tracee, const FirstExpiries& expired) {
  Timers timers{.posix_timers = FERRY_TRY(list_posix_timers(tracee.pid()))};
  Calls calls(tracee);
  std::vector<Address> answers;
  for (const int which : {ITIMER_REAL, ITIMER_VIRTUAL, ITIMER_PROF}) {
    calls.add("read a timer", SYS_getitimer, which, answers.emplace_back(calls.place(itimerval{})));
  }
  std::vector<TimerQuery> queries;
  queries.reserve(timers.posix_timers.size());
  for (const PosixTimer& timer : timers.posix_timers) queries.emplace_back(calls, timer);
  FERRY_TRY(calls.run());
  auto answer = answers.begin();
  for (Countdown& timer : timers.interval_timers) timer = countdown_at<itimerval>(calls, *answer++);
  for (auto query = queries.begin(); PosixTimer & timer : timers.posix_timers) {
    timer.countdown = query->countdown(calls);
    timer.read_at = (query++)->now(calls);
    if (expired.contains(timer.id))
      timer.countdown.left = -at_least_an_instant(timer.read_at - expired.at(timer.id));
    FERRY_TRY(name_counted_thread(tracee, timer));
  }
  return timers;
}

Result<> create_timers(Calls& calls, const Timers& timers) {
  const Address id = calls.place(0);
  const Address silent = calls.place(sigevent{.sigev_notify = SIGEV_NONE});
  int next_id = 0;
  for (const PosixTimer& timer : timers.posix_timers) {
    if (timer.id > timer_id_max) return fail("the image's timers are malformed");
    for (; next_id < timer.id; ++next_id) {
      calls.add("make a timer", SYS_timer_create, CLOCK_MONOTONIC, silent, id);
      calls.add("delete a timer", SYS_timer_delete, next_id);
    }
    sigevent event{.sigev_signo = timer.signal, .sigev_notify = timer.notification};
    event.sigev_value.sival_ptr = reinterpret_cast<void*>(timer.value);
    event._sigev_un._tid = timer.thread;
    calls.add("make a timer", SYS_timer_create, timer.clock, calls.place(event), id);
    calls.add("give a timer its old id", SYS_timer_getoverrun, next_id++);
  }
  return {};
}

itimerspec setting_after(const Countdown& countdown, Duration elapsed) {
  const Duration left =
      countdown.left == 0s ? 0s : std::max<Duration>(countdown.left - elapsed, 1ns);
  return {to_timespec(countdown.interval), to_timespec(left)};
}

void start_timers(Calls& calls, const Timers& timers, Duration elapsed) {
  for (const int which : {ITIMER_REAL, ITIMER_VIRTUAL, ITIMER_PROF}) {
    const Countdown& countdown = timers.interval_timers[which];
    // A periodic ITIMER_REAL stays at zero until its signal is taken. Stopping it clears its
    // interval.
    if (countdown.left == 0s && (which != ITIMER_REAL || countdown.interval == 0s)) continue;
    const Duration left = countdown.left == 0s
                              ? countdown.interval
                              : countdown.left - (which == ITIMER_REAL ? elapsed : 0s);
    const itimerval setting{to_timeval(countdown.interval),
                            to_timeval(std::max<Duration>(left, 1us))};
    calls.add("start a timer", SYS_setitimer, which, calls.place(setting), 0);
  }
  for (const PosixTimer& timer : timers.posix_timers) {
    const Duration lost = counts_cpu_time(timer.clock) ? 0s : elapsed;
    if (timer.countdown.left == 0s || timer.countdown.left > lost) {
      calls.add("start a timer", SYS_timer_settime, timer.id, 0,
                calls.place(setting_after(timer.countdown, lost)), 0);
    } else {
      set_timer_at(calls, timer.id, expiry_of(timer, elapsed), timer.countdown.interval);
    }
  }
}

}  // namespace ferry::image
