// The format of the replay log: one Record for each Endpoint call, in the order of the calls.
#pragma once

#include <algorithm>

#include "base/replay_control.h"
#include "rank/endpoint.h"

namespace ferry::rank {

inline constinit replay::Control replay_control;

enum class CallKind : std::uint8_t {
  send,
  inject,
  try_inject,
  receive,
  cancel_receive,
  peek,        // that has found a message; a ProbeResult follows
  poll,        // that had completions; each follows, with its payload
  collective,  // that has ended; its Outcome follows, and all its output
  empty,       // a poll or a peek that has found nothing
};

// A call that hands work to the engine. A twin must make the same posts in the same order.
struct Post {
  CallKind kind = CallKind::empty;
  std::size_t bytes = 0;
  void* context = nullptr;
  std::byte* buffer = nullptr;  // of a receive
};

struct Record {
  CallKind kind = CallKind::empty;
  bool result = false;
  std::uint32_t count = 0;  // of a poll's completions, or the low bits of a post's bytes
  void* context = nullptr;
  std::byte* buffer = nullptr;
};

inline MutableByteView payload_of(const Completion& completion) {
  if (completion.kind != Completion::Kind::received) return {};
  return completion.buffer.first(std::min(completion.message_bytes, completion.buffer.size()));
}

// The part of the ring from `position` on that is contiguous, up to `bytes`.
inline MutableByteView log_span(std::uint64_t position, std::size_t bytes) {
  const std::uint64_t size = replay_control.log_bytes.load(std::memory_order_relaxed);
  const std::uint64_t offset = position & (size - 1);
  return {reinterpret_cast<std::byte*>(replay::log_address + offset),
          std::min(bytes, size - offset)};
}

}  // namespace ferry::rank
