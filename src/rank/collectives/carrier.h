// The messages of collectives, on Lane::collective. The engine's lock is held in each call.
#pragma once

#include "rank/endpoint.h"

namespace ferry::rank::collectives {

class Carrier {
 public:
  // As in Endpoint. None of them waits.
  virtual void send(const Label& label, ByteView message, void* context) = 0;
  virtual void receive(const Pattern& pattern, MutableByteView buffer, void* context) = 0;
  virtual std::optional<ProbeResult> peek(const Pattern& pattern) = 0;
  virtual std::size_t take_completions(std::span<Completion> completions) = 0;

 protected:
  ~Carrier() = default;
};

// An empty message with this tag only wakes its receiver. Most other tags are a roster's id, and
// then a stamp: a hash of what all ranks must agree on in the call. Each post has that stamp too.
constexpr std::uint64_t waking_tag = 0;
using Stamp = std::uint32_t;
constexpr int stamp_bits = 24;
constexpr std::uint64_t stamp_mask = (1 << stamp_bits) - 1;
// With this bit too, an empty message tells which call its sender has long been waiting in. Its
// data is the call's number.
constexpr std::uint64_t notice_bit = std::uint64_t{1} << 63;

// The context of some sends or receives.
struct OpenMessages {
  void note_completion(const Completion& completion) {
    if (stamp && (completion.label.tag & stamp_mask) != *stamp) [[unlikely]] {
      is_mismatched = true;
      return;
    }
    --count;
    notes |= completion.label.data;
    is_truncated |= completion.message_bytes > completion.buffer.size();
  }

  std::size_t count = 0;
  std::uint32_t notes = 0;
  bool is_truncated = false;
  std::optional<Stamp> stamp;  // a receive stays open if its message has another
  bool is_mismatched = false;
};

}  // namespace ferry::rank::collectives
