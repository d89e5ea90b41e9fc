// Signal handlers, and signals that wait to be delivered.
#pragma once

#include <optional>

#include "image/trace/calls.h"

namespace ferry::image {

// The kernel's struct sigaction, for signals 1 to 64.
using SignalActions = std::array<std::array<std::uint64_t, 4>, 64>;

Result<SignalActions> capture_signal_actions(Tracee& tracee);
void restore_signal_actions(Calls& calls, const SignalActions& actions);

using PendingSignals = std::vector<std::array<std::byte, sizeof(siginfo_t)>>;

// The signals pending for the thread, or with `shared` for its whole process.
Result<PendingSignals> capture_pending_signals(int thread, bool shared);

// For any thread, or for the whole process.
Result<bool> is_signal_pending(Tracee& stopped, int number);

// Only a thread itself may queue a signal that claims to be from the kernel. For shared signals
// `calls` are the main thread's, and there is no `thread`. The ids are the process's own.
void restore_pending_signals(Calls& calls, const PendingSignals& signals, int pid,
                             std::optional<int> thread);

// The signals in `pending` that another process has sent since `captured` was read from the same
// queue. Signals from timers are left out, because the timers keep running at the destination.
PendingSignals sent_since(PendingSignals captured, const PendingSignals& pending);

// Those of `signals` that kill(2) has sent from outside the rank's pid namespace. A batch system
// signals every process of a job, and so both copies of a rank that moves.
PendingSignals from_outside(PendingSignals signals);

// Takes one blocked signal out of the queue for each of these.
void discard_signals(Calls& calls, const PendingSignals& signals);

// `signals`, less one of the same number and origin for each of `delivered`.
PendingSignals without_repeats(PendingSignals signals, const PendingSignals& delivered);

// Bit 0 is signal 1. A keeper blocks all signals, so its set has each that has gone to every
// process of its host.
std::uint64_t pending_signal_set(int pid);

// One signal from outside for each member of the set.
PendingSignals as_signals_from_outside(std::uint64_t set);

// What sent_since() has found for one process.
struct LateSignals {
  std::int32_t pid = 0;  // as the rank sees it
  PendingSignals signals;
};

// Takes and returns an encoded vector of those, or nothing if there is none.
Bytes without_signals_from_outside(ByteView late_signals, std::uint64_t set);

// To a process that runs, as kill(2) or sigqueue(3) would send them.
Result<> send_signals(int pidfd, const PendingSignals& signals);

}  // namespace ferry::image
