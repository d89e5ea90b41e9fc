// Sends a window's orders, and knows which are still open. Safe for many threads.
#pragma once

#include <map>
#include <set>

#include "rank/endpoint.h"
#include "rank/mutex.h"
#include "rank/window/region.h"

namespace ferry::rank::window {

// Where one rank's part of a window is. The ranks exchange this when they make the window.
struct Address {
  Rank rank = 0;
  std::uint32_t window = 0;
  static constexpr std::uint64_t not_lent = UINT64_MAX;
  std::uint64_t lent_at = not_lent;  // the offset of its header in the rank's lent memory
};

// Its last copy is destroyed when the program may use an access's operand and result again.
using Ticket = std::shared_ptr<const void>;

// The buffers of a piece whose data is not in one block of the program's memory.
struct Staging {
  Bytes operand;
  Bytes result;
  std::vector<Run> result_runs;
  std::uintptr_t result_origin = 0;
};

struct OrderOptions {
  bool wants_reply = false;    // implied by a result
  Staging* staging = nullptr;  // the order takes its contents
  Ticket ticket;
  bool asks_for_lock = false;
};

class OrdersGiven {
 public:
  explicit OrdersGiven(std::vector<Address> addresses);
  ~OrdersGiven();  // only when no order is open

  int size() const { return static_cast<int>(peers_.size()); }
  const Address& address(int target) const { return peers_[target].address; }

  // Whether the target is known to have carried out all accesses.
  bool is_level(int target) const {
    return !peers_[target].is_unconfirmed && peers_[target].open_orders == 0;
  }
  bool all_are_level() const { return unconfirmed_count_ == 0 && open_count_ == 0; }
  std::uint32_t count_to(int target) const { return peers_[target].orders; }

  void give(int target, const Action& action, const Piece& piece = {},
            const OrderOptions& options = {});

  // Orders are carried out in sequence, so the answer to an empty get confirms all earlier orders.
  void ask_for_confirmation(int target);
  void ask_all_for_confirmation();

  // Waits for the orders to these targets that are open now, except requests for locks. Those are
  // another thread's, and the holder may be waiting for this one.
  void await_orders(int first_target, int last_target);

 private:
  struct Peer {
    Address address;
    std::atomic<std::uint32_t> open_orders = 0;
    std::atomic<std::uint32_t> orders = 0;     // wraps around
    std::atomic<bool> is_unconfirmed = false;  // its last access will get no reply
  };
  // An order is open while any of its messages is under way. Orders are numbered, so that a flush
  // need not wait for those that other threads give after it.
  using OrderName = std::pair<int, std::uint64_t>;  // the target, and a number
  class OpenOrder;

  OpenOrder& open(int target, const OrderOptions& options);
  void close(OpenOrder& order);
  void set_unconfirmed(int target, bool value);

  std::vector<Peer> peers_;
  // One mutex, for all windows, guards the changes to all of these.
  std::map<OrderName, std::unique_ptr<OpenOrder>> open_;
  std::set<int> unconfirmed_;
  std::atomic<std::size_t> open_count_ = 0;
  std::atomic<std::size_t> unconfirmed_count_ = 0;
  std::uint64_t orders_opened_ = 0;
};

}  // namespace ferry::rank::window
