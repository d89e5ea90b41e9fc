// The side of a rank's windows that carries out orders, whenever the rank polls in some MPI call,
// or else in the service thread. Safe for many threads.
#pragma once

#include <array>
#include <deque>
#include <map>

#include "base/time.h"
#include "rank/endpoint.h"
#include "rank/mutex.h"
#include "rank/window/region.h"

namespace ferry::rank::window {

// How often each signal has arrived for a window.
struct Signals {
  explicit Signals(std::size_t ranks) : exposures(ranks) {}

  std::vector<std::atomic<std::uint32_t>> exposures;      // by rank; MPI_Win_start takes them away
  std::atomic<std::uint32_t> ended_accesses = 0;          // MPI_Win_wait takes them away
  std::array<std::atomic<std::uint64_t>, 32> barriers{};  // by round
};

class Target final : Listener {
 public:
  static Target& instance();

  // Returns the window's number, which is not used again. Remove a window only once no more
  // accesses can come.
  std::uint32_t add(Region region, Signals& signals);
  void remove(std::uint32_t number);

  static inline std::atomic<bool> has_served = false;  // set by each order that is no signal

 private:
  struct Locker {
    Label reply;
    bool exclusive = false;
  };
  struct Exposed {
    Region region;
    Signals& signals;
    std::deque<Locker> lockers;  // at most one for each rank
    Instant writer_waits_since;  // for the present readers to leave

    bool turns_readers_away() const;
  };
  class Reply;
  enum class Awaited : std::uint8_t { order, runs, operand, operand_in_place, room_for_replies };

  Target();
  void handle(const Completion& completion) override;
  bool is_target() const override { return true; }
  void await(Awaited what, MutableByteView buffer);
  void await_order();
  void take_order(const Completion& completion);
  void await_operand();
  void carry_out(ByteView operand);
  void count_signal();
  void take_lock_order(Exposed& window);
  void grant_locks(Exposed& window);
  void answer(const Label& label, Answer answer) { reply(label, bytes_of(answer)); }
  void reply(const Label& label, ByteView bytes);
  void end_reply(std::size_t bytes);

  Exposed& addressed_window();
  Label reply_label() const { return {origin_, order_.reply_tag}; }

  Endpoint& endpoint_ = Endpoint::instance();
  Mutex mutex_;  // for all below; never held while polling
  std::map<std::uint32_t, Exposed> windows_;
  std::uint32_t windows_added_ = 0;

  // Only one receive is posted at a time, and its completion posts the next.
  Awaited awaited_ = Awaited::order;
  std::array<std::byte, order_message_bytes_max> inbox_;
  Rank origin_ = 0;
  Order order_;
  std::vector<Run> runs_;
  Bytes operand_;
  Bytes result_;
  std::size_t reply_bytes_ = 0;  // in replies that are not yet sent
};

}  // namespace ferry::rank::window
