// Appends the outcome of each Endpoint call to the replay log, at the source. It never waits: if
// the log is full, recording ends and the twin is given up.
#pragma once

#include "rank/replay/log.h"

namespace ferry::rank {

[[gnu::cold]] void record_post(const Post& post, bool result);
[[gnu::cold]] void record_peek(const std::optional<ProbeResult>& found);
[[gnu::cold]] void record_poll(std::span<const Completion> completions);
[[gnu::cold]] void record_collective(const collectives::Outcome& outcome,
                                     const collectives::Blocks& output);

// Call it at the start of each call that may be recorded.
void note_call_start();

}  // namespace ferry::rank
