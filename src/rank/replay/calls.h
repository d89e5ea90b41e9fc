// Runs an Endpoint call in the way that the host has asked for: plainly, recorded, or replayed.
// While no replay is under way, this adds a few loads and stores to a call.
#pragma once

#include "rank/replay/player.h"
#include "rank/replay/recorder.h"

namespace ferry::rank {

inline bool is_twin() {
  return (replay_control.requests & replay::play) != 0;
}

// Waits while the host asks for that. Returns whether the caller is a twin, which it may have
// become during the wait.
[[gnu::cold]] bool obey_host_requests();

// Not atomic, which would cost more than a lost count does.
inline void add_to(std::atomic<std::uint64_t>& counter, std::uint64_t amount) {
  counter.store(counter.load(std::memory_order_relaxed) + amount, std::memory_order_relaxed);
}

// Returns whether the caller is a twin.
[[gnu::always_inline]] inline bool enter_call() {
  const auto self = reinterpret_cast<std::uintptr_t>(__builtin_thread_pointer());
  replay_control.caller.store(self, std::memory_order_relaxed);
  if (replay_control.last_caller.load(std::memory_order_relaxed) != self) [[unlikely]] {
    replay_control.last_caller.store(self, std::memory_order_relaxed);
    add_to(replay_control.caller_changes, 1);
  }
  std::atomic_signal_fence(std::memory_order_seq_cst);  // the host looks at a stopped thread
  return replay_control.requests != 0 && obey_host_requests();
}

// Returns whether the call must be recorded.
inline bool leave_call() {
  const bool records = (replay_control.requests & replay::record) != 0;
  replay_control.caller.store(0, std::memory_order_release);
  return records;
}

// In each of these, `run` makes the call in the engine. A call that is not inlined would copy the
// closure, which costs as much as the rest of an empty poll.
template <class Run>
[[gnu::always_inline]] inline bool call_post(const Post& post, Run run) {
  if (enter_call()) return play_post(post);
  const bool result = run();
  if (leave_call()) record_post(post, result);
  return result;
}

// For a call that tells the program nothing. A twin leaves it out.
template <class Run>
void call_unlogged(Run run) {
  if (enter_call()) return;
  run();
  leave_call();
}

template <class Run>
[[gnu::always_inline]] inline std::optional<ProbeResult> call_peek(Run run) {
  if (enter_call()) return play_peek();
  const std::optional<ProbeResult> found = run();
  if (leave_call()) record_peek(found);
  return found;
}

template <class Run>
[[gnu::always_inline]] inline std::size_t call_poll(std::span<Completion> completions, Run run) {
  if (enter_call()) return play_poll(completions);
  const std::span<const Completion> found = completions.first(run());
  for (const Completion& completion : found) {
    add_to(replay_control.completions, 1);
    add_to(replay_control.received_bytes, payload_of(completion).size());
  }
  if (leave_call()) record_poll(found);
  return found.size();
}

// Only the end of a collective is in the log.
template <class Run>
[[gnu::always_inline]] inline std::optional<collectives::Outcome> call_collective(
    const collectives::Blocks& output, Run run) {
  if (enter_call()) return play_collective(output);
  const std::optional<collectives::Outcome> outcome = run();
  if (outcome) {
    add_to(replay_control.completions, 1);
    add_to(replay_control.received_bytes, output.all_bytes());
  }
  if (leave_call() && outcome) record_collective(*outcome, output);
  return outcome;
}

}  // namespace ferry::rank
