// What the GPUs of a node's ranks add to its drain.
#pragma once

#include "agent/moves/move_context.h"
#include "image/gpu/use.h"

namespace ferry::agent {

// The driver's time counts like the work on files, which no link shortens. Ranks that share a GPU
// take turns in the driver, so their times add up.
inline protocol::drain::Cargo gpu_cargo(const MoveContext& node) {
  protocol::drain::Cargo cargo;
  for (const auto& [rank, size] : node.memory.last_sample()) {
    const auto process = node.ranks.process(rank);
    if (!process) continue;
    cargo.bytes += image::gpu::use_of(*process).bytes;
    cargo.file_work += image::gpu::use_of(*process).driver_time();
  }
  return cargo;
}

}  // namespace ferry::agent
