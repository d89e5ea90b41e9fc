// Closing and opening the gate of a running rank. Each stops the rank for a moment, and blocks.
#pragma once

#include "image/gate/gate.h"
#include "image/process.h"

namespace ferry::image {

Gate& gate_of(Process& rank);

// Before Linux 6.4 the gate stops the library's polls too, which costs a job more than waves gain;
// see journal/the-gate.md. That is an error, unless it `may_be_slow`.
Result<> close_gate(Process& rank, const GatePlaces& places, bool may_be_slow = true);

// Watches closed gates for timeouts::gate_trial, and fails if they slow the whole group. Each yield
// takes about 0.1 ms behind a gate, so the default is a fifth of that time.
Result<> check_gates_keep_up(std::span<const Gate* const> group, std::uint64_t yields_max = 200);

// If the rank cannot be stopped, all its calls pass from now on, and the caller should try again.
Result<> open_gate(Process& rank);

Result<> ease_gate(Process& rank);  // as in Gate

}  // namespace ferry::image
