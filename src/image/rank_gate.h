// Closing and opening the gate of a running rank. Each stops the rank for a moment, and blocks.
#pragma once

#include "image/gate/gate.h"
#include "image/process.h"

namespace ferry::image {

Gate& gate_of(Process& rank);

Result<> close_gate(Process& rank, const GatePlaces& places);

// If the rank cannot be stopped, all its calls pass from now on, and the caller should try again.
Result<> open_gate(Process& rank);

}  // namespace ferry::image
