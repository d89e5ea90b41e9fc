// Closing and opening the gate of a running rank. Each stops the rank for a moment, and blocks.
#pragma once

#include "image/gate/gate.h"
#include "image/process.h"

namespace ferry::image {

Gate& gate_of(Process& rank);

// Before Linux 6.4 the gate stops the library's polls too, which costs a job more than waves gain;
// see journal/the-gate.md. That is an error, unless it `may_be_slow`.
Result<> close_gate(Process& rank, const GatePlaces& places, bool may_be_slow = true);

// If the rank cannot be stopped, all its calls pass from now on, and the caller should try again.
Result<> open_gate(Process& rank);

}  // namespace ferry::image
