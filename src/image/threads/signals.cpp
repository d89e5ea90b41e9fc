#include "image/threads/signals.h"

#include <unistd.h>

#include <algorithm>
#include <bit>
#include <tuple>

#include "base/codec.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

constexpr std::size_t signal_set_bytes = 8;

bool has_action(int number) {
  return number != SIGKILL && number != SIGSTOP;
}

Address action_at(Address table, int number) {
  return table + (number - 1) * sizeof(SignalActions::value_type);
}

Result<std::uint64_t> pending_set(int thread, bool shared) {
  const std::string status = FERRY_TRY(read_proc(thread, "status"));
  return leading_number(value_after(status, shared ? "ShdPnd" : "SigPnd"), 16);
}

// The kernel walks the queue from its head for each of these. The number is zero beyond its end.
Result<siginfo_t> peek_at_queue(int thread, bool shared, std::uint64_t place) {
  __ptrace_peeksiginfo_args query{place, shared ? unsigned{PTRACE_PEEKSIGINFO_SHARED} : 0U, 1};
  siginfo_t signal{};
  FERRY_TRY(trace(PTRACE_PEEKSIGINFO, thread, &query, &signal));
  return signal;
}

// At least its length now. A sender can add to a long queue faster than that can be read.
Result<std::uint64_t> bound_of_queue(int thread, bool shared) {
  std::uint64_t bound = 0;
  while (FERRY_TRY(peek_at_queue(thread, shared, bound)).si_signo != 0) bound += 1 + bound / 8;
  return bound;
}

}  // namespace

Result<SignalActions> capture_signal_actions(Tracee& tracee) {
  Calls calls(tracee);
  const Address table = calls.place(SignalActions{});
  for (int number = 1; number < NSIG; ++number) {
    calls.add("read a signal's action", SYS_rt_sigaction, number, 0, action_at(table, number),
              signal_set_bytes);
  }
  FERRY_TRY(calls.run());
  return calls.fetch<SignalActions>(table);
}

void restore_signal_actions(Calls& calls, const SignalActions& actions) {
  const Address table = calls.place(actions);
  for (int number = 1; number < NSIG; ++number) {
    if (!has_action(number)) continue;
    calls.add("set a signal's action", SYS_rt_sigaction, number, action_at(table, number), 0,
              signal_set_bytes);
  }
}

// A signal that came when RLIMIT_SIGPENDING was used up has no entry in the queue. The kernel
// delivers it like one from outside.
Result<PendingSignals> capture_pending_signals(int thread, bool shared) {
  std::uint64_t unlisted =
      FERRY_TRY(pending_set(thread, shared)) & ~signal_bit(SIGKILL) & ~signal_bit(SIGSTOP);
  PendingSignals signals;
  const std::uint64_t bound = FERRY_TRY(bound_of_queue(thread, shared));
  for (std::uint64_t place = 0; place < bound; ++place) {
    const siginfo_t signal = FERRY_TRY(peek_at_queue(thread, shared, place));
    if (signal.si_signo == 0) break;
    unlisted &= ~signal_bit(signal.si_signo);
    // SIGSTOP is not carried, because its sender will continue this copy, and not the copy that has
    // moved.
    if (has_action(signal.si_signo))
      signals.push_back(std::bit_cast<PendingSignals::value_type>(signal));
  }
  std::ranges::copy(as_signals_from_outside(unlisted), std::back_inserter(signals));
  return signals;
}

Result<bool> is_signal_pending(Tracee& stopped, int number) {
  std::uint64_t set = FERRY_TRY(pending_set(stopped.pid(), true));
  for (const auto& [thread, context] : stopped.threads())
    set |= FERRY_TRY(pending_set(thread, false));
  return (set & signal_bit(number)) != 0;
}

void restore_pending_signals(Calls& calls, const PendingSignals& signals, int pid,
                             std::optional<int> thread) {
  for (const auto& signal : signals) {
    const int number = std::bit_cast<siginfo_t>(signal).si_signo;
    if (thread) {
      calls.add("queue a signal", SYS_rt_tgsigqueueinfo, pid, *thread, number, calls.place(signal));
    } else {
      calls.add("queue a signal", SYS_rt_sigqueueinfo, pid, number, calls.place(signal));
    }
  }
}

PendingSignals sent_since(PendingSignals captured, const PendingSignals& pending) {
  const auto [rest_captured, rest_pending] = std::ranges::mismatch(captured, pending);
  captured.erase(captured.begin(), rest_captured);
  PendingSignals sent;
  for (const auto& signal : std::span(rest_pending, pending.end())) {
    const int code = std::bit_cast<siginfo_t>(signal).si_code;
    if (const auto known = std::ranges::find(captured, signal); known != captured.end()) {
      captured.erase(known);
    } else if (code == SI_USER || code == SI_QUEUE || code == SI_TKILL) {
      sent.push_back(signal);
    }
  }
  return sent;
}

PendingSignals from_outside(PendingSignals signals) {
  std::erase_if(signals, [](const auto& signal) {
    const auto details = std::bit_cast<siginfo_t>(signal);
    return details.si_code != SI_USER || details.si_pid != 0;
  });
  return signals;
}

void discard_signals(Calls& calls, const PendingSignals& signals) {
  for (const auto& signal : signals) {
    const std::uint64_t set = std::uint64_t{1} << (std::bit_cast<siginfo_t>(signal).si_signo - 1);
    calls.attempt(SYS_rt_sigtimedwait, calls.place(set), 0, calls.place(timespec{}),
                  signal_set_bytes);
  }
}

PendingSignals without_repeats(PendingSignals signals, const PendingSignals& delivered) {
  const auto kind = [](const auto& signal) {
    const auto details = std::bit_cast<siginfo_t>(signal);
    return std::tuple(details.si_signo, details.si_code, details.si_pid);
  };
  for (const auto& signal : delivered) {
    const auto repeat = std::ranges::find(signals, kind(signal), kind);
    if (repeat != signals.end()) signals.erase(repeat);
  }
  return signals;
}

std::uint64_t pending_signal_set(int pid) {
  return pending_set(pid, true).value_or(0);
}

PendingSignals as_signals_from_outside(std::uint64_t set) {
  PendingSignals signals;
  for (; set != 0; set &= set - 1) {
    siginfo_t signal{};
    signal.si_signo = std::countr_zero(set) + 1;
    signal.si_code = SI_USER;
    signals.push_back(std::bit_cast<PendingSignals::value_type>(signal));
  }
  return signals;
}

Bytes without_signals_from_outside(ByteView late_signals, std::uint64_t set) {
  auto all = decode<std::vector<LateSignals>>(late_signals).value_or(std::vector<LateSignals>());
  for (LateSignals& late : all)
    late.signals = without_repeats(late.signals, as_signals_from_outside(set));
  std::erase_if(all, [](const LateSignals& late) { return late.signals.empty(); });
  return all.empty() ? Bytes() : encode(all);
}

Result<> send_signals(int pidfd, const PendingSignals& signals) {
  for (const auto& signal : signals) {
    const auto details = std::bit_cast<siginfo_t>(signal);
    if (syscall(SYS_pidfd_send_signal, pidfd, details.si_signo,
                details.si_code == SI_QUEUE ? &details : nullptr, 0) != 0)
      return fail_errno("cannot send signal {}", details.si_signo);
  }
  return {};
}

}  // namespace ferry::image
