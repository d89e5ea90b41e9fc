// Something that happened to the job, and that its operator may ask about later.
#pragma once

#include <variant>

#include "protocol/move/outcome.h"

namespace ferry::protocol::history {

// About the node that tells it.
struct Note {
  enum class Kind : std::uint8_t {
    draining,
    drained,
    drain_failed,
    reopened,
    suspected,
    cleared,
    stayed,  // it should be drained, and is not
    cut,     // it cannot connect to another node
    mended,
    stalled,    // it can connect to another node, but its ranks get nothing across
    unmovable,  // one of its ranks has a lasting obstacle
  };
  static constexpr std::size_t kind_count = 11;

  Kind kind = Kind::draining;
  std::string text;
  bool unasked = false;  // no command waits to hear of it, so the launcher says it
};

constexpr std::string_view name_of(Note::Kind kind) {
  constexpr std::array<std::string_view, Note::kind_count> names = {
      "draining", "drained", "drain_failed", "reopened", "suspected", "cleared",
      "stayed",   "cut",     "mended",       "stalled",  "unmovable"};
  const auto index = static_cast<std::size_t>(kind);
  return index < names.size() ? names[index] : "unknown";
}

struct Event {
  using Content = std::variant<Note, move::Outcome>;
  Incarnation origin = 0;
  std::uint64_t serial = 0;  // among those of its origin, from 1
  NodeId node = 0;
  Duration unix_time{};  // on that node's clock; of a move, its end
  Content content;
};

}  // namespace ferry::protocol::history
