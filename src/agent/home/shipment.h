// Sends one parcel, or early copies, to the agent of its first node.
#pragma once

#include "agent/home/line.h"
#include "image/home/parcel.h"
#include "net/file_worker.h"
#include "net/socket.h"

namespace ferry::agent::home {

// How an agent proves that it may bring files.
struct Authority {
  net::Credentials credentials;
  Permit permit{};
};

class Shipment {
 public:
  using Send = std::function<Result<>(Stream&)>;  // runs on the worker

  // `done` may destroy this. With a summary, the files are durable there.
  Shipment(net::Loop& loop, net::FileWorker& worker, const Authority& authority, FirstNode to,
           Bring bring, Send send, net::Packets packets, std::function<void(Result<Summary>)> done);
  ~Shipment();

  bool has_reached_agent() const { return line_.has_value(); }
  bool needs_command() const { return needs_command_; }  // as in Refused

 private:
  void open_line(std::shared_ptr<net::Connection> connection);
  void hear(const Message& message);
  void send(std::shared_ptr<Stream> stream);
  void finish(Result<Summary> outcome);

  net::Loop& loop_;
  net::FileWorker& worker_;
  Authority authority_;
  FirstNode to_;
  Bring bring_;
  Send send_;
  std::function<void(Result<Summary>)> done_;
  bool needs_command_ = false;
  net::Pending small_packets_;
  net::Pending dial_;
  std::optional<Line> line_;
  std::shared_ptr<Stream> stream_;
  std::shared_ptr<void> alive_ = std::make_shared<bool>();  // the worker's callback may come later
};

}  // namespace ferry::agent::home
