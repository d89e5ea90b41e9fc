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
  RankSocket(net::Loop& loop, Fd socket, Fd other_end,
             std::function<void(protocol::FromRank)> on_message);

  void send(const protocol::Addressed& message, std::vector<Fd> descriptors);
  std::size_t backlog() const { return queue_.size(); }  // messages that the socket had no room for

  // Reads a message without waiting, such as one that a rank sent just before it ended.
  std::optional<protocol::FromRank> take_message();

  // Closes the links in them. Otherwise their callers would wait as long as a wrapper has the
  // socket.
  void take_back_unread();

 private:
  void await_message();
  void write_queue();

  Fd socket_;
  Fd other_end_;  // a copy of the rank's
  net::Watch watch_;
  net::Timer retry_;
  std::function<void(protocol::FromRank)> on_message_;
  std::deque<Packet> queue_;  // bounded, as a rank has few dials and surplus calls are refused
  bool closed_ = false;
};

}  // namespace ferry::agent
