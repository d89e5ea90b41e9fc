// The slots and memory that this node has promised to arriving ranks. Every drain's choice of
// destination is only advice until it is booked here, so no slot is ever promised twice.
#pragma once

#include "agent/moves/move_context.h"

namespace ferry::agent {

class Bookings {
 public:
  explicit Bookings(MoveContext& move_context) : move_context_(move_context) {}

  // Returns the refusal, if there is one.
  std::optional<move::DestinationAborted> book(const move::Prepare& request);
  // Adds the memory that the rank's files will take. Only this host knows which of them would be on
  // tmpfs, and it knows that only after book().
  Result<> add_files(Rank rank, std::uint64_t memory_bytes);
  // What is left for the rank's local files, if those are on a tmpfs.
  std::uint64_t room_for_files(Rank rank) const;

  // Adds the memory for a twin's log. Returns why this node should run no twin, if there is a
  // reason.
  std::string add_twin(Rank rank);
  // Adds the memory for more state streams, and returns how many the move may have.
  std::uint32_t add_streams(Rank rank);
  // Names the process that will use the memory. What that process already uses is no longer free,
  // so it is subtracted from the booking.
  void assign(Rank rank, int pid) { bookings_.at(rank).pid = pid; }
  void release(Rank rank);

  std::uint32_t free_slots() const;
  std::uint64_t free_memory_bytes() const;  // for reports: it does not ask other jobs

 private:
  struct Booking {
    move::MemoryNeeds needs;
    std::uint64_t memory_bytes = 0;  // without the rank's growth to its peak
    int pid = 0;
  };

  // While this node has only ranks of one order, and as much room as their source. They are then as
  // safe here as there, although the sum of their peaks may fit on neither.
  struct Replacement {
    std::uint64_t order = 0;
    std::uint64_t surplus_bytes = 0;  // for their shared memory and their files in memory
  };

  std::optional<move::DestinationAborted> try_to_book(const move::Prepare& request);
  void claim(std::uint64_t more_bytes = 0, std::uint64_t more_growth_bytes = 0);
  // Claims the bytes while it asks, as book() does.
  bool add(Booking& booking, std::uint64_t bytes, const std::function<bool()>& is_room_left);
  void compare_with_source(const move::SourceRoom& source);
  bool fits_as_at_source(const move::MemoryNeeds& needs, std::uint64_t bytes) const;
  void take_from_surplus(const move::MemoryNeeds& needs, std::uint64_t bytes);
  std::uint64_t unused_bookings(bool at_peaks) const;
  // What is left for this arrival: beside the ranks at their peaks, unless it does not mind those.
  std::uint64_t room_for(const move::MemoryNeeds& needs) const;

  MoveContext& move_context_;
  std::map<Rank, Booking> bookings_;
  std::optional<Replacement> replacement_;
};

}  // namespace ferry::agent
