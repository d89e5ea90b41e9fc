// The side of a window that gives orders, and knows which are still open. Safe for many threads.
#pragma once

#include <map>
#include <mutex>
#include <optional>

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
  struct Peer {
    std::atomic<int> open_orders = 0;
    bool unconfirmed = false;  // no answer is due that would show the last order carried out
  };

  std::shared_ptr<const void> open_order(Peer& peer, Request* request);
  void send(int target, const Access& access, Order order,
            const std::shared_ptr<const void>& ticket);
  Peer& ask_for_confirmation(int target, bool remote);

  ompi_communicator_t* const communicator_;
  std::mutex mutex_;  // never held while making progress
  std::map<int, Peer> peers_;
  std::uint32_t replies_asked_ = 0;
  std::atomic<int> open_orders_ = 0;
};

}  // namespace ferry::rank::mpi::open_mpi_4
