// A connection on Topic::home. Work on files may take hours, so the deadline is on silence.
#pragma once

#include "net/connection.h"
#include "protocol/home/messages.h"

namespace ferry::agent::home {

using namespace protocol::home;

[[nodiscard]] net::Pending dial_line(
    net::Loop& loop, const protocol::Address& address, const net::Credentials& credentials,
    std::function<void(Result<std::shared_ptr<net::Connection>>)> done);

class Line {
 public:
  // Either may destroy the line. Beats are not passed on, and nothing follows an error.
  using OnMessage = std::function<void(Message)>;
  using OnEnd = std::function<void(const Error&)>;

  Line(net::Loop& loop, std::shared_ptr<net::Connection> connection, OnMessage on_message,
       OnEnd on_end);
  Line(const Line&) = delete;
  ~Line();

  void send(const Message& message) { connection_->send(net::Topic::home, message); }

 private:
  void hear(ByteView bytes);
  void beat();
  void end(const Error& error);

  std::shared_ptr<net::Connection> connection_;
  OnMessage on_message_;
  OnEnd on_end_;
  int silent_beats_ = 0;  // counted, so that a pause of this process is no silence of the other
  net::Timer beat_timer_;
};

}  // namespace ferry::agent::home
