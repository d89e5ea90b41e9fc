// The side of a window that gives orders, and knows which are still open. Safe for many threads.
#pragma once

#include <mutex>
#include <optional>
#include <set>

#include "rank/mpi/open_mpi_4/transfer.h"
#include "rank/mpi/open_mpi_4/window/order.h"

namespace ferry::rank::mpi::open_mpi_4 {

struct Access {
  Order order;
  Data layout;  // in the target's window
  Data operand;
  std::optional<Data> result;
  Request* request = nullptr;  // finished when operand and result are the program's again
};

class Origin {
 public:
  explicit Origin(ompi_communicator_t* communicator) : communicator_(communicator) {}

  void give(int target, const Access& access);
  void give_and_await_answer(int target, Order::Kind kind);

  // Until operands and results are the program's again; with `remote`, until the target has acted.
  void flush(int target, bool remote);
  void flush_all(bool remote);

 private:
  // An order is open while any of its messages is under way. They are numbered, so that a flush
  // need not wait for those that other threads give after it.
  using OrderName = std::pair<int, std::uint64_t>;  // the target, and a number

  std::shared_ptr<const void> open_order(int target, Request* request);
  void send(int target, const Access& access, Order order,
            const std::shared_ptr<const void>& ticket);
  void ask_for_confirmation(int target);

  // Waits for the open orders to these targets.
  void await_orders(int first_target, int last_target);

  ompi_communicator_t* const communicator_;

  // Neither mutex is held while making progress. An order may close while the first is held.
  std::mutex giving_;
  std::set<int> unconfirmed_;  // no answer is due that would show their last order carried out
  std::uint32_t replies_asked_ = 0;

  std::mutex counting_;
  std::set<OrderName> open_orders_;
  std::uint64_t orders_given_ = 0;
};

}  // namespace ferry::rank::mpi::open_mpi_4
