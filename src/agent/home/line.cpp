#include "agent/home/line.h"

#include "base/timeouts/home.h"
#include "net/handshake.h"

namespace ferry::agent::home {

// A line carries little, so small packets cost nothing, and pass where large ones are dropped.
net::Pending dial_line(net::Loop& loop, const protocol::Address& address,
                       const net::Credentials& credentials,
                       std::function<void(Result<std::shared_ptr<net::Connection>>)> done) {
  return net::call(
      loop, address, credentials, {.role = net::Introduction::Role::home}, timeouts::home_dial,
      [&loop, done = std::move(done)](Result<net::TlsSocket> socket) {
        done(std::move(socket).map(
            [&](net::TlsSocket open) { return net::Connection::make(loop, std::move(open)); }));
      },
      net::Packets::small);
}

Line::Line(net::Loop& loop, std::shared_ptr<net::Connection> connection, OnMessage on_message,
           OnEnd on_end)
    : connection_(std::move(connection)),
      on_message_(std::move(on_message)),
      on_end_(std::move(on_end)),
      beat_timer_(loop) {
  connection_->start([this](net::Topic, ByteView bytes) { hear(bytes); },
                     [this](const Error& error) { end(error); });
  beat_timer_.every(timeouts::home_beat, [this] { beat(); });
}

Line::~Line() {
  connection_->close();
}

void Line::hear(ByteView bytes) {
  silent_beats_ = 0;
  Result<Message> message = decode<Message>(bytes);
  if (!message) return end(message.error());
  if (!on_end_ || std::holds_alternative<Beat>(*message)) return;
  const OnMessage handle = on_message_;
  handle(std::move(*message));
}

void Line::beat() {
  if (++silent_beats_ * timeouts::home_beat <= timeouts::home_silence) return send(Beat{});
  end({fmt::format("it has been silent for {:g} s", to_seconds(timeouts::home_silence)),
       ETIMEDOUT});
}

void Line::end(const Error& error) {
  beat_timer_.cancel();
  if (const OnEnd handle = std::exchange(on_end_, nullptr)) handle(error);
}

}  // namespace ferry::agent::home
