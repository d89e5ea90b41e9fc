// Sets how fast a node's chases may send, so that the job's messages find the link's queue empty.
//
// The first waves are limited by their CPUs, and so no probe at the start can tell the link's
// speed. The chases send freely until their packets queue on this host, and from then on a little
// slower than they did while the packets queued. See journal/chase.md.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace ferry::agent {

class ChasePacer {
 public:
  std::uint64_t bytes_per_second() const { return static_cast<std::uint64_t>(rate_); }  // 0: free

  // `was_queued`: the stream's previous write had not left the host when this one was due.
  void note_write(std::uint64_t bytes, bool was_queued, Instant now);

 private:
  struct Window {
    Instant began;
    std::uint64_t bytes = 0;
    std::uint32_t writes = 0;
    std::uint32_t queued_writes = 0;
  };

  double rate_ = 0;
  Instant held_until_;
  Instant written_at_;
  Window window_;
};

// Waits until what was written to the socket has left this host's queues, but not for long.
// Returns whether it had to wait.
bool await_empty_queue(int socket);

}  // namespace ferry::agent
