// The agent's end of the socket that it shares with one rank.
#pragma once

#include <deque>

#include "base/packet.h"
#include "net/loop.h"
#include "protocol/rank_messages.h"

namespace ferry::agent {

class RankSocket {
 public:
  // `on_message` may destroy this.
  RankSocket(net::Loop& loop, Fd socket, std::function<void(protocol::FromRank)> on_message);

  void send(const protocol::ToRank& message, std::vector<Fd> descriptors);
  std::size_t backlog() const { return queue_.size(); }  // messages that the socket had no room for

  // For the last words of a rank that has ended.
  std::optional<protocol::FromRank> take_message();

 private:
  void await_message();
  void write_queue();

  Fd socket_;
  net::Watch watch_;
  net::Timer retry_;
  std::function<void(protocol::FromRank)> on_message_;
  std::deque<Packet> queue_;  // the rank's dials are few, and callers are turned away
  bool closed_ = false;
};

}  // namespace ferry::agent
