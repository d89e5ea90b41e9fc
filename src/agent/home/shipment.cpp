#include "agent/home/shipment.h"

#include "base/timeouts/home.h"
#include "net/bulk_stream.h"

namespace ferry::agent::home {

Shipment::Shipment(net::Loop& loop, net::FileWorker& worker, const Authority& authority,
                   FirstNode to, Bring bring, Send send, net::Packets packets,
                   std::function<void(Result<Summary>)> done)
    : loop_(loop),
      worker_(worker),
      authority_(authority),
      to_(std::move(to)),
      bring_(bring),
      send_(std::move(send)),
      done_(std::move(done)) {
  if (packets == net::Packets::small) small_packets_ = net::use_small_packets(loop, to_.address);
  dial_ = dial_line(loop, to_.address, authority_.credentials, [this](auto connection) {
    connection ? open_line(*connection) : finish(tl::unexpected(connection.error()));
  });
}

Shipment::~Shipment() {
  if (stream_) stream_->cancel();
}

void Shipment::open_line(std::shared_ptr<net::Connection> connection) {
  line_.emplace(loop_, std::move(connection), std::bind_front(&Shipment::hear, this),
                [this](const Error& error) { finish(tl::unexpected(error)); });
  line_->send(protocol::home::Hello{authority_.permit, to_.name, !bring_.early_root.empty()});
  line_->send(bring_);
}

void Shipment::hear(const Message& message) {
  if (const auto* applied = std::get_if<Applied>(&message)) return finish(applied->summary);
  if (const auto* refused = std::get_if<Refused>(&message)) {
    needs_command_ = refused->needs_command;
    return finish(fail("{}", refused->reason));
  }
  const auto* ticket = std::get_if<Ticket>(&message);
  if (ticket == nullptr) return;
  dial_ =
      net::open_stream(loop_, to_.address, authority_.credentials, launcher_node, ticket->number,
                       timeouts::home_silence, [this](auto stream) {
                         stream ? send(std::move(*stream)) : finish(tl::unexpected(stream.error()));
                       });
}

void Shipment::send(std::shared_ptr<Stream> stream) {
  stream_ = stream;
  worker_.run([work = send_, stream] { return work(*stream); },
              [this, alive = std::weak_ptr(alive_)](const Result<>& sent) {
                if (!alive.expired() && !sent) finish(tl::unexpected(sent.error()));
              });
}

// A node that has refused keeps the stream open, and the worker would wait on it for ever.
void Shipment::finish(Result<Summary> outcome) {
  if (!outcome && stream_) stream_->cancel();
  if (const auto done = std::exchange(done_, nullptr)) done(std::move(outcome));
}

}  // namespace ferry::agent::home
