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

// An empty message with this tag only wakes its receiver. Any other tag is a roster's id.
constexpr std::uint64_t waking_tag = 0;

// The context of some sends or receives.
struct OpenMessages {
  void note_completion(const Completion& completion) {
    --count;
    notes |= completion.label.data;
    last_bytes = completion.message_bytes;
    is_truncated |= completion.message_bytes > completion.buffer.size();
  }

  std::size_t count = 0;
  std::uint32_t notes = 0;
  std::size_t last_bytes = 0;
  bool is_truncated = false;
};

}  // namespace ferry::rank::collectives
