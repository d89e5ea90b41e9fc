// Which part of an agent a message is for.
#pragma once

#include <cstdint>

namespace ferry::protocol {

// Goes up with every change to a message between processes.
constexpr std::uint32_t wire_version = 63;

// Which conversation a control message belongs to. Each has its own variant of messages.
enum class Topic : std::uint8_t {
  launch,        // handing the job to agents
  tree,          // heartbeats, reports, signals and the job's end
  output,        // standard output, error and input
  directory,     // where ranks run
  move,          // the witness, and either end of a transfer
  status,        // a command asks how the job is
  drain,         // a command asks for moves
  health,        // whether a node is slower than the others
  history,       // a command asks what has happened
  stop,          // a command ends the job
  fence,         // keeping ranks from a lock that changes hosts
  late_signals,  // signals that arrived after a move took the image
  home,          // local files return to their first node
  transfer,      // source and destination
  seals,         // a first node learns of a copy that will not return
  recall,        // ranks that have left in a wave are to come back
};

}  // namespace ferry::protocol
