// Answers a twin's Endpoint calls from the replay log. A twin never enters the engine. It exits
// when the log has ended, or when it makes another call than the rank did.
#pragma once

#include "rank/replay/log.h"

namespace ferry::rank {

[[gnu::cold]] bool play_post(const Post& post);
[[gnu::cold]] std::optional<ProbeResult> play_peek();
[[gnu::cold]] std::size_t play_poll(std::span<Completion> completions);
[[gnu::cold]] std::optional<collectives::Outcome> play_collective(
    const collectives::Blocks& output);

[[noreturn]] void end_twin(replay::LogState state);

}  // namespace ferry::rank
