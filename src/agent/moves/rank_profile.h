// Measures how a running rank uses messages and CPUs, from counters in its memory.
#pragma once

#include <optional>

#include "base/replay_control.h"
#include "protocol/move/method.h"
#include "protocol/rank_messages.h"

namespace ferry::agent {

struct RankCounters {
  Instant read_at;
  std::optional<replay::ControlCopy> calls;  // nothing if the rank has not told their address
  Duration waited{};
  Duration cpu_time{};
};

RankCounters read_rank_counters(int pid, const protocol::CounterAddresses& addresses);

// That this agent may run on.
std::uint32_t usable_cpu_count();
std::uint64_t cpus_digest();  // equal for two agents that have the very same CPUs

// All but the sizes.
protocol::move::RankProfile profile_between(const RankCounters& before, const RankCounters& after);

}  // namespace ferry::agent
