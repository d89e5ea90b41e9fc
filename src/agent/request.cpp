#include "agent/request.h"

namespace ferry::agent {
namespace {

class Request {
 public:
  Request(net::Loop& loop, const net::Target& target, const net::Credentials& credentials,
          Bytes message, Duration timeout, std::function<void(Result<Response>)> done,
          net::Packets packets, net::Task on_connected)
      : message_(std::move(message)), done_(std::move(done)), deadline_(loop) {
    deadline_.after(timeout, [this, target, timeout] {
      finish(tl::unexpected(Error{fmt::format("{} gave no answer in {:g} s",
                                              net::to_string(target.dialed()), to_seconds(timeout)),
                                  ETIMEDOUT}));
    });
    dial_ = net::dial_agent(
        loop, target, credentials, 2 * timeout,
        [this](auto connection) {
          connection ? ask(*connection) : finish(tl::unexpected(connection.error()));
        },
        packets, std::move(on_connected));
  }

 private:
  void ask(std::shared_ptr<net::Connection> connection) {
    connection_ = std::move(connection);
    connection_->start([this](net::Topic, ByteView bytes) { hear(bytes); },
                       [this](const Error& error) { finish(tl::unexpected(error)); });
    connection_->send_bytes(net::Topic::launch, message_);
  }

  void hear(ByteView bytes) {
    auto reply = decode<protocol::LaunchReply>(bytes);
    if (!reply) return finish(fail("its agent runs another version of ferry"));
    connection_->start([](net::Topic, ByteView) {}, [](const Error&) {});
    finish(Response{std::move(*reply), connection_});
  }

  void finish(Result<Response> outcome) {
    deadline_.cancel();
    dial_.reset();
    connection_.reset();
    std::exchange(done_, nullptr)(std::move(outcome));
  }

  Bytes message_;
  std::function<void(Result<Response>)> done_;
  net::Timer deadline_;
  net::Pending dial_;
  std::shared_ptr<net::Connection> connection_;
};

}  // namespace

net::Pending request(net::Loop& loop, const net::Target& target,
                     const net::Credentials& credentials, const protocol::LaunchRequest& message,
                     Duration timeout, std::function<void(Result<Response>)> done,
                     net::Packets packets, net::Task on_connected) {
  return std::make_shared<Request>(loop, target, credentials, encode(message), timeout,
                                   std::move(done), packets, std::move(on_connected));
}

}  // namespace ferry::agent
