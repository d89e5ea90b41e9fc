#include "rank/window/orders_given.h"

#include <utility>

#include "base/check.h"
#include "rank/window/progress.h"

namespace ferry::rank::window {
namespace {

// For the open orders of all windows. Beyond it, a call waits.
constexpr std::size_t memory_bytes_max = 8 * mebibyte;
constexpr std::size_t bytes_per_order = 2 * kibibyte;  // so at most 4,096 are open

// Added to the number of a request for a lock, so that no flush waits for it.
constexpr std::uint64_t after_every_flush = std::uint64_t{1} << 63;

// Keeps an order and its attachments together. Never held while polling.
constinit Mutex mutex;
constinit std::uint64_t next_reply_tag = first_reply_tag;
constinit std::atomic<std::size_t> memory_bytes = 0;

using Message = std::array<std::byte, order_message_bytes_max>;

ByteView write_order(const Order& order, const Piece& piece, Message& room) {
  const std::array parts{std::as_bytes(std::span<const Order>(&order, 1)),
                         std::as_bytes(piece.runs), piece.operand};
  const std::size_t count = order.fits_one_message() ? parts.size() : 1;
  return {room.data(), concatenate(std::span(parts).first(count), room.data())};
}

}  // namespace

class OrdersGiven::OpenOrder final : public Listener {
 public:
  OpenOrder(OrdersGiven& owner, OrderName own_name, const OrderOptions& options)
      : name(std::move(own_name)), owner_(owner), ticket_(options.ticket) {
    if (options.staging != nullptr) staging_ = std::move(*options.staging);
    hold(bytes_per_order + staging_.operand.size() + staging_.result.size() +
         std::span(staging_.result_runs).size_bytes());
  }
  OpenOrder(const OpenOrder&) = delete;
  ~OpenOrder() { memory_bytes -= held_bytes_; }

  // The caller holds the mutex.
  void receive(const Pattern& pattern, MutableByteView buffer) {
    ++awaited_;
    Endpoint::instance().receive(Lane::window, pattern, buffer, context());
  }
  void send(const Label& label, ByteView bytes) {
    if (bytes.size() <= Endpoint::inject_bytes_max &&
        Endpoint::instance().try_inject(Lane::window, label, bytes))
      return;
    ++awaited_;
    Endpoint::instance().send(Lane::window, label, bytes, context());
  }
  ByteView keep(ByteView bytes) {
    hold(bytes.size());
    return copies_.emplace_back(bytes.begin(), bytes.end());
  }
  bool is_over() const { return awaited_ == 0; }

  const OrderName name;

 private:
  void hold(std::size_t bytes) {
    held_bytes_ += bytes;
    memory_bytes += bytes;
  }

  void handle(const Completion& completion) override {
    if (completion.kind == Completion::Kind::received)
      unpack(staging_.result, staging_.result_origin, staging_.result_runs);
    Ticket ticket;  // its end may call the MPI library, so it outlasts the lock
    const Lock lock(mutex);
    if (--awaited_ > 0) return;
    ticket = std::move(ticket_);
    owner_.close(*this);
  }

  OrdersGiven& owner_;
  Ticket ticket_;
  Staging staging_;
  std::vector<Bytes> copies_;
  std::size_t held_bytes_ = 0;
  int awaited_ = 0;  // completions
};

OrdersGiven::OrdersGiven(std::vector<Address> addresses) : peers_(addresses.size()) {
  for (std::size_t rank = 0; rank < peers_.size(); ++rank) peers_[rank].address = addresses[rank];
}

// The lock waits for a thread that is closing the last order.
OrdersGiven::~OrdersGiven() {
  const Lock lock(mutex);
  FERRY_CHECK(open_.empty());
}

void OrdersGiven::give(int target, const Action& action, const Piece& piece,
                       const OrderOptions& options) {
  progress_until([] { return memory_bytes < memory_bytes_max; });
  Peer& peer = peers_[target];
  const Label label{peer.address.rank, order_tag, action.is_signal() ? 0 : more_may_follow};
  const bool wants_reply = options.wants_reply || !piece.result.empty();
  const Lock lock(mutex);
  peer.orders.store(peer.orders + 1, std::memory_order_relaxed);
  const Order order{.action = action,
                    .window = peer.address.window,
                    .run_count = static_cast<std::uint32_t>(piece.runs.size()),
                    .operand_bytes = piece.operand.size(),
                    .reply_tag = wants_reply ? next_reply_tag++ : 0,
                    .result_bytes = piece.result.size()};
  Message room;
  const ByteView message = write_order(order, piece, room);
  OpenOrder* open_order = wants_reply ? &open(target, options) : nullptr;
  if (wants_reply) open_order->receive({label.peer, order.reply_tag}, piece.result);
  // The target's MPI_Win_wait comes before any further access.
  if (!action.is_signal() || action.kind == Action::Kind::end_access)
    set_unconfirmed(target, !wants_reply && !action.is_signal());
  if (order.fits_one_message() && Endpoint::instance().try_inject(Lane::window, label, message))
    return;
  if (!wants_reply) open_order = &open(target, options);
  open_order->send(label, open_order->keep(message));
  if (!order.fits_one_message()) {
    open_order->send({label.peer, attachment_tag, more_may_follow},
                     open_order->keep(std::as_bytes(piece.runs)));
    open_order->send({label.peer, attachment_tag, more_may_follow}, piece.operand);
  }
  if (open_order->is_over()) close(*open_order);
}

OrdersGiven::OpenOrder& OrdersGiven::open(int target, const OrderOptions& options) {
  ++peers_[target].open_orders;
  ++open_count_;
  const OrderName name{target, orders_opened_++ + (options.asks_for_lock ? after_every_flush : 0)};
  return *open_.emplace(name, std::make_unique<OpenOrder>(*this, name, options)).first->second;
}

void OrdersGiven::close(OpenOrder& order) {
  const OrderName name = order.name;
  open_.erase(name);
  --peers_[name.first].open_orders;
  --open_count_;
}

void OrdersGiven::set_unconfirmed(int target, bool value) {
  if (peers_[target].is_unconfirmed == value) return;
  peers_[target].is_unconfirmed = value;
  if (value) unconfirmed_.insert(target);
  if (!value) unconfirmed_.erase(target);
  unconfirmed_count_ = unconfirmed_.size();
}

void OrdersGiven::ask_for_confirmation(int target) {
  if (peers_[target].is_unconfirmed) give(target, {}, {}, {.wants_reply = true});
}

void OrdersGiven::ask_all_for_confirmation() {
  Lock lock(mutex);
  const std::set<int> targets = unconfirmed_;
  lock.unlock();
  for (const int target : targets) ask_for_confirmation(target);
}

void OrdersGiven::await_orders(int first_target, int last_target) {
  if (open_count_ == 0) return;
  Lock lock(mutex);
  const std::uint64_t opened_before = orders_opened_;
  for (int target = first_target;;) {
    const auto oldest = open_.lower_bound({target, 0});
    if (oldest == open_.end() || oldest->first.first > last_target) return;
    if (oldest->first.second >= opened_before) {
      target = oldest->first.first + 1;
      continue;
    }
    lock.unlock();
    make_progress(Poll::may_sleep);
    lock.lock();
  }
}

}  // namespace ferry::rank::window
