// The socket to the rank's own agent. After a move the same number leads to the new one.
#pragma once

#include <poll.h>

#include <deque>

#include "base/packet.h"
#include "protocol/rank_messages.h"

namespace ferry::rank {

// A rank without its agent can neither reach new peers nor be stopped, so losing it is fatal.
class AgentLine {
 public:
  struct Call {
    protocol::ToRank message;
    std::vector<Fd> descriptors;
  };

  explicit AgentLine(Fd socket);

  // The channels have few messages outstanding, which bounds the queue.
  void queue(const protocol::FromRank& message);
  bool all_sent() const { return queue_.empty(); }
  [[gnu::cold]] void send_queued();

  std::optional<Call> receive();
  pollfd wait_entry() const;
  int descriptor() const { return socket_.get(); }

 private:
  Fd socket_;
  std::deque<Bytes> queue_;
};

[[noreturn]] void stop_process(std::string_view reason);

}  // namespace ferry::rank
