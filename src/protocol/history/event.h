// Something that happened to the job, and that its operator may ask about later.
#pragma once

#include <variant>

#include "protocol/move/outcome.h"

namespace ferry::protocol::history {

// An event about the node that records it.
struct Note {
  enum class Kind : std::uint8_t {
    draining,
    drained,
    drain_failed,
    reopened,
    suspected,
    cleared,
    stayed,  // the node should be drained, but is not
    cut,     // the node cannot connect to another node
    mended,
    stalled,      // the node connects to another node, but its ranks get no data across
    unmovable,    // one of the node's ranks has a lasting obstacle
    rejoined,     // the node has a new agent
    fallback,     // a link of one of the node's ranks takes TCP, because RDMA has failed
    long_drain,   // the node's drain would take longer than the job's notice
    local_files,  // what the node's drain would carry
    replaced,     // the node, which is the root, has given another node's place to a new machine
    parted,       // ranks wait for a shared window, and the move that would join them has failed
    late,         // the node's drain has begun, and will miss its deadline
    flooded,      // the node has no memory for more messages that a rank has not received
    outdated,     // a first node cannot get a file that ranks have changed on this node
  };
  static constexpr std::size_t kind_count = 20;

  Kind kind = Kind::draining;
  std::string text;
  bool unasked = false;  // no command waits for this event, so the launcher prints it
};

constexpr std::string_view name_of(Note::Kind kind) {
  constexpr std::array<std::string_view, Note::kind_count> names = {
      "draining",    "drained",  "drain_failed", "reopened",  "suspected", "cleared",  "stayed",
      "cut",         "mended",   "stalled",      "unmovable", "rejoined",  "fallback", "long_drain",
      "local_files", "replaced", "parted",       "late",      "flooded",   "outdated"};
  const auto index = static_cast<std::size_t>(kind);
  return index < names.size() ? names[index] : "unknown";
}

struct Event {
  using Content = std::variant<Note, move::Outcome>;
  Incarnation origin = 0;
  std::uint64_t serial = 0;  // among those of its origin, from 1
  NodeId node = 0;
  Duration unix_time{};  // by that node's clock; for a move, the time of its end
  Content content;
};

}  // namespace ferry::protocol::history
