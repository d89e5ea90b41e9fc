// A POSIX timer's pending signal belongs to its timer: it counts the timer's overruns, and newer
// kernels drop it when the timer is deleted or set. So a move has the new timer expire in the past,
// and carries no copy of the signal.
#pragma once

#include "image/threads/signals.h"
#include "image/threads/timers.h"

namespace ferry::image {

// The kernel tells the overruns only to one who takes the signal. So this takes each, and has its
// timer raise it again. `queues` has one for each of `threads`, and last the shared one.
Result<FirstExpiries> find_first_expiries(Tracee& tracee, std::span<const int> threads,
                                          std::span<const PendingSignals> queues);

// Without those that their timers will raise.
PendingSignals without_signals_of(const FirstExpiries& timers, PendingSignals signals);

}  // namespace ferry::image
