// The slots and memory that this node has promised to arriving ranks. Every drain's choice of
// destination is only advice until it is booked here, so no slot is ever given twice.
#pragma once

#include "agent/moves/site.h"

namespace ferry::agent {

class Bookings {
 public:
  explicit Bookings(const Site& site) : site_(site) {}

  // The refusal, if any. `received` shows how much of the memory is already in use.
  std::optional<move::Conceded> book(Rank rank, std::uint64_t memory_bytes,
                                     std::shared_ptr<const Meter> received);
  void release(Rank rank) { bookings_.erase(rank); }

  std::uint32_t free_slots() const;
  std::uint64_t free_memory_bytes() const;

 private:
  struct Booking {
    std::uint64_t memory_bytes = 0;
    std::shared_ptr<const Meter> received;
  };

  const Site& site_;
  std::map<Rank, Booking> bookings_;
};

}  // namespace ferry::agent
