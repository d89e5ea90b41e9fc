#include "image/threads/timer_signals.h"

#include <algorithm>
#include <bit>
#include <ranges>

#include "image/threads/clocks.h"
#include "image/threads/thread.h"

namespace ferry::image {
namespace {

using Signal = PendingSignals::value_type;

siginfo_t details_of(const Signal& signal) {
  return std::bit_cast<siginfo_t>(signal);
}

// To take a signal of another origin would change the order of the queue.
std::set<int> numbers_only_of_timers(std::span<const PendingSignals> queues) {
  std::set<int> numbers;
  for (const Signal& signal : std::views::join(queues)) numbers.insert(details_of(signal).si_signo);
  for (const Signal& signal : std::views::join(queues)) {
    if (details_of(signal).si_code != SI_TIMER) numbers.erase(details_of(signal).si_signo);
  }
  return numbers;
}

// The signals of timers in one queue.
class TimerSignals {
 public:
  TimerSignals(Tracee& tracee, int thread, const std::vector<PosixTimer>& timers)
      : calls_(tracee, thread), timers_(timers) {}

  void take(const siginfo_t& signal) {
    const Address set = calls_.place(signal_bit(signal.si_signo));
    calls_.attempt(SYS_rt_sigtimedwait, set, taken_.emplace_back(calls_.place(Signal{})),
                   calls_.place(timespec{}), sizeof(std::uint64_t));
    const auto timer = std::ranges::find(timers_, signal.si_timerid, &PosixTimer::id);
    if (timer != timers_.end()) queries_.emplace(timer->id, TimerQuery(calls_, *timer));
  }

  // `pid` and `thread` are as restore_pending_signals() takes them.
  Result<> raise_again(int pid, std::optional<int> thread, FirstExpiries& found) {
    FERRY_TRY(calls_.run());
    for (const Address address : taken_) {
      const auto signal = calls_.fetch<siginfo_t>(address);
      if (signal.si_signo != 0 && !set_timer_back(signal, found))
        restore_pending_signals(calls_, {std::bit_cast<Signal>(signal)}, pid, thread);
    }
    FERRY_TRY(calls_.run());
    return {};
  }

 private:
  // False if its timer has since been deleted or set, and this kernel has kept the signal.
  bool set_timer_back(const siginfo_t& signal, FirstExpiries& found) {
    const auto query = queries_.find(signal.si_timerid);
    if (signal.si_code != SI_TIMER || query == queries_.end() || found.contains(query->first))
      return false;
    const auto [left, interval] = query->second.countdown(calls_);
    if (left > interval) return false;
    const Duration first = query->second.now(calls_) + left - (signal.si_overrun + 1L) * interval;
    set_timer_at(calls_, query->first, first, interval);
    found[query->first] = first;
    return true;
  }

  Calls calls_;
  const std::vector<PosixTimer>& timers_;
  std::vector<Address> taken_;
  std::map<std::int32_t, TimerQuery> queries_;
};

}  // namespace

Result<FirstExpiries> find_first_expiries(Tracee& tracee, std::span<const int> threads,
                                          std::span<const PendingSignals> queues) {
  FirstExpiries found;
  std::set<int> numbers = numbers_only_of_timers(queues);
  if (numbers.empty()) return found;
  const auto timers = FERRY_TRY(list_posix_timers(tracee.pid()));
  // A CPU clock starts at zero on the next host, where it has no past.
  for (const PosixTimer& timer : timers) {
    if (counts_cpu_time(timer.clock)) numbers.erase(timer.signal);
  }
  const int pid = FERRY_TRY(own_thread_id(tracee.pid()));
  for (std::size_t i = 0; i < queues.size(); ++i) {
    if (queues[i].empty()) continue;
    std::optional<int> own_id;
    if (i < threads.size()) own_id = FERRY_TRY(own_thread_id(threads[i]));
    TimerSignals signals(tracee, own_id ? threads[i] : tracee.pid(), timers);
    for (const Signal& signal : queues[i]) {
      if (numbers.contains(details_of(signal).si_signo)) signals.take(details_of(signal));
    }
    FERRY_TRY(signals.raise_again(pid, own_id, found));
  }
  return found;
}

PendingSignals without_signals_of(const FirstExpiries& timers, PendingSignals signals) {
  std::erase_if(signals, [&](const Signal& signal) {
    return details_of(signal).si_code == SI_TIMER && timers.contains(details_of(signal).si_timerid);
  });
  return signals;
}

}  // namespace ferry::image
