#include "link/rdma/connection.h"

#include "link/source.h"

namespace ferry::link::rdma {

Connection::Connection(std::unique_ptr<QueuePair> queue_pair)
    : queue_pair_(std::move(queue_pair)),
      send_ring_(queue_pair_->send_ring()),
      receive_ring_(queue_pair_->receive_ring()),
      window_(receive_ring_.size()) {}

Result<> Connection::connect(const Address& peer) {
  if (peer.ring_bytes != large_ring_bytes && peer.ring_bytes != small_ring_bytes)
    return fail("the peer has a ring of {} bytes", peer.ring_bytes);
  peer_ = peer.port;
  window_ = Window(std::min<std::size_t>(peer.ring_bytes, receive_ring_.size()));
  if (!queue_pair_->post_receives(receive_queue_depth)) return fail("the card takes no receives");
  return queue_pair_->connect(peer);
}

std::size_t Connection::write(std::span<const ByteView> pieces) {
  Source source(pieces);
  std::size_t written = 0;
  while (!source.empty() && has_room()) {
    const Extent room = window_.room();
    const std::size_t bytes = source.copy_to(send_ring_.subspan(room.offset, room.bytes));
    if (bytes == 0) break;
    post(window_.write_record(bytes));
    last_write_ = send_ring_.subspan(room.offset, bytes);
    written += bytes;
  }
  if (last_write_.size() != written) last_write_ = {};
  return written;
}

// A record earns credit only if the sink has taken all of it. The peer may then overwrite the only
// copy that it has.
bool Connection::read(Sink& sink) {
  const bool any = has_input();
  for (Extent record; (record = window_.next_record()).bytes > 0; window_.consume_record()) {
    sink.take(receive_ring_.subspan(record.offset, record.bytes));
    if (!sink.is_open()) return true;
  }
  if (const std::optional<Write> credit = window_.write_credit()) post(*credit);
  return any;
}

void Connection::post(const Write& write) {
  ++writes_;
  if (failure_ == nullptr && !queue_pair_->post_write(write)) fail_with("the card took no write");
}

void Connection::on_completion(const Completion& completion) {
  if (failure_ != nullptr) return;
  switch (completion.kind) {
    case Completion::Kind::arrived:
      return on_arrival(completion.value);
    case Completion::Kind::sent:
      return window_.on_sent(completion.value);
    case Completion::Kind::failed:
      return fail_with(completion.failure);
  }
}

void Connection::on_arrival(std::uint32_t immediate) {
  ++arrivals_;
  if (!window_.on_arrival(immediate)) return fail_with("the peer wrote beyond its credit");
  if (++used_receives_ < receive_batch) return;
  if (!queue_pair_->post_receives(std::exchange(used_receives_, 0)))
    fail_with("the card took no receives");
}

void Connection::fail_with(const char* failure) {
  if (failure_ == nullptr) failure_ = failure;
}

}  // namespace ferry::link::rdma
