#include "rank/mpi/open_mpi_4/window/origin.h"

#include <utility>

namespace ferry::rank::mpi::open_mpi_4 {
namespace {

constexpr int open_orders_max = 4096;
constexpr std::uint32_t reply_tags = 1U << 30;

// Bytes to send, and the ticket of their order.
struct Parcel {
  Bytes bytes;
  std::shared_ptr<const void> ticket;
};

void send_parcel(const Envelope& to, Bytes bytes, const std::shared_ptr<const void>& ticket) {
  const auto parcel = std::make_shared<const Parcel>(Parcel{std::move(bytes), ticket});
  send_keeping(to, Data::of(parcel->bytes), parcel);
}

template <class T>
void append(std::span<const T> values, Bytes& bytes) {
  const ByteView view = std::as_bytes(values);
  bytes.insert(bytes.end(), view.begin(), view.end());
}

}  // namespace

void Origin::give(int target, const Access& access) {
  progress_until([this] { return open_orders_ < open_orders_max; });
  const std::scoped_lock lock(mutex_);
  Peer& peer = peers_[target];
  const std::shared_ptr<const void> ticket = open_order(peer, access.request);
  Order order = access.order;
  if (access.result) {
    order.reply_tag = first_reply_tag + static_cast<int>(replies_asked_++ % reply_tags);
    (new Receive({communicator_, target, order.reply_tag}, *access.result))
        ->start_detached([ticket](const auto&) {});
  }
  peer.unconfirmed = !access.result && order.kind != Order::Kind::end_access;
  send(target, access, order, ticket);
}

// Each message of an order holds its ticket, and the order is open until the last lets go.
std::shared_ptr<const void> Origin::open_order(Peer& peer, Request* request) {
  ++peer.open_orders;
  ++open_orders_;
  return {this, [this, &peer, request](const void*) {
            if (request != nullptr) request->finish();
            --peer.open_orders;
            --open_orders_;
          }};
}

void Origin::send(int target, const Access& access, Order order,
                  const std::shared_ptr<const void>& ticket) {
  const std::vector<Run> runs = access.layout.runs();
  order.run_count = runs.size();
  order.operand_bytes = access.operand.bytes();
  Bytes message;
  append<Order>({&order, 1}, message);
  if (!order.fits_one_message()) {
    send_parcel({communicator_, target, order_tag}, std::exchange(message, {}), ticket);
    append<Run>(runs, message);
    send_parcel({communicator_, target, attachment_tag}, std::move(message), ticket);
    return send_keeping({communicator_, target, attachment_tag}, access.operand, ticket);
  }
  append<Run>(runs, message);
  message.resize(order.whole_bytes());
  access.operand.pack_into(std::span(message).last(order.operand_bytes));
  send_parcel({communicator_, target, order_tag}, std::move(message), ticket);
}

void Origin::give_and_await_answer(int target, Order::Kind kind) {
  give(target, {.order = {.kind = kind}, .result = Data{}});
  flush(target, false);
}

// Orders are carried out in order, so the answer to a read of nothing confirms all before it.
Origin::Peer& Origin::ask_for_confirmation(int target, bool remote) {
  std::unique_lock lock(mutex_);
  Peer& peer = peers_[target];
  const bool ask = remote && peer.unconfirmed;
  lock.unlock();
  if (ask) give(target, {.result = Data{}});
  return peer;
}

void Origin::flush(int target, bool remote) {
  const Peer& peer = ask_for_confirmation(target, remote);
  progress_until([&] { return peer.open_orders == 0; });
}

void Origin::flush_all(bool remote) {
  std::vector<int> targets;
  {
    const std::scoped_lock lock(mutex_);
    for (const auto& [target, peer] : peers_) targets.push_back(target);
  }
  for (const int target : targets) ask_for_confirmation(target, remote);
  progress_until([this] { return open_orders_ == 0; });
}

}  // namespace ferry::rank::mpi::open_mpi_4
