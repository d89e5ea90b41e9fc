// The messages that carry the standard streams between a rank's agent and the launcher. Only those
// two ends count bytes. A relay in between forwards a message, or drops it if the relay is full.
#pragma once

#include "base/bytes.h"
#include "protocol/job_spec.h"
#include "protocol/tree/messages.h"

namespace ferry::protocol::output {

using tree::Route;

constexpr std::size_t chunk_bytes_max = 64 * kibibyte;

struct StreamId {
  Rank rank = 0;
  bool is_error = false;
  auto operator<=>(const StreamId&) const = default;
};

// Offsets count a stream's bytes from the start of the job. A chunk without bytes asks for a
// receipt. Chunks and receipts name their launcher, because a replaced launcher lives on for a
// moment. If both launchers took part, each would print a stream with gaps.
struct Chunk {
  Route route;
  StreamId stream;
  std::uint64_t acknowledged = 0;  // where a new launcher continues the stream
  std::uint64_t offset = 0;
  Bytes bytes;
  bool line_continues = false;  // the chunk ends in a line that is too long for one chunk
  Incarnation launcher = 0;
};

struct Receipt {
  Route route;
  StreamId stream;
  std::uint64_t written = 0;
  std::optional<std::uint64_t> resend_from;
  Incarnation launcher = 0;
};

// How much of the input a rank's agent has received. It never goes back.
struct InputProgress {
  Incarnation launcher = 0;  // the last launcher that had permission to read
  std::uint64_t received = 0;
  bool reading = false;  // that launcher may have read more than has been received
  std::optional<InputSource> source;
};

// The agent has room for more.
struct InputWanted {
  Route route;
  InputProgress progress;
  Rank rank = 0;
};

// A launcher asks for permission to read.
struct InputClaim {
  InputSource source;
  bool is_declared_rest = false;  // the user says that this source continues the input
};

struct Input {
  Route route;
  Incarnation launcher = 0;
  std::uint64_t offset = 0;
  std::variant<InputClaim, Bytes> content;  // no bytes at the end of the input
  Rank rank = 0;
};

using Message = std::variant<Chunk, Receipt, InputWanted, Input>;

}  // namespace ferry::protocol::output
