// Standard input, from the launcher to rank 0. The rank's agent asks for it chunk by chunk, so the
// launcher need not know where the rank runs, and reads no further ahead than the agent has room.
#pragma once

#include "protocol/output/messages.h"

namespace ferry::protocol::output {

// At the agent. All of it travels with the rank.
struct Inlet {
  static constexpr std::size_t capacity_bytes = mebibyte;

  Incarnation launcher = 0;
  std::uint64_t received = 0;  // from that launcher
  Bytes unread;
  bool ended = false;

  std::optional<InputWanted> request() const;
  bool take(const Input& input);  // whether it was the next
};

// At the launcher.
class Feeder {
 public:
  explicit Feeder(Incarnation launcher) : launcher_(launcher) {}

  void take(InputWanted wanted);

  // Then read once, and offer that. No bytes mean the end.
  bool is_hungry() const { return asker_ && !chunk_; }
  void offer(Bytes bytes) { chunk_ = std::move(bytes); }

  std::optional<Input> next_input();

 private:
  Incarnation launcher_;
  std::uint64_t offset_ = 0;
  std::optional<Bytes> chunk_;  // kept until the one after it is asked for
  std::optional<Route> asker_;
};

}  // namespace ferry::protocol::output
