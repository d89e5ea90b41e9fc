// The slots and memory that this node has promised to arriving ranks. Every drain's choice of
// destination is only advice until it is booked here, so no slot is ever promised twice.
//
// The node's memory is measured on a worker, once for all the ranks of a transfer.
#pragma once

#include "agent/moves/move_context.h"

namespace ferry::agent {

class Bookings {
 public:
  using Refusals = std::map<Rank, move::Failure>;

  struct Request {
    Rank rank = 0;
    move::MemoryNeeds needs;
    bool oversubscribes = false;  // it needs no free slot
  };

  // What this host knows of a rank only after book().
  struct Arrival {
    Rank rank = 0;
    int pid = 0;  // what that process uses is no longer free, and no longer promised
    std::uint64_t file_bytes = 0;  // that its files will take on tmpfs or in memory
  };

  struct Extras {
    Refusals refusals;
    std::map<Rank, std::string> twin_obstacles;  // why this node should run no twin of the rank
    std::uint32_t streams_max = move::streams_min;
    bool takes_wide_lanes = false;
    std::uint64_t room_for_files = 0;  // for the local files, if those are on a tmpfs
  };

  // It holds only within the call that delivers it.
  struct Measurement {
    std::map<Rank, std::uint64_t> used_bytes;  // of the bookings; it is in the figures below
    std::uint64_t group_bytes = 0;             // likewise, for the memory that they share
    std::uint64_t beside_other_arrivals = 0;
    std::uint64_t spare_bytes = 0;
    std::uint64_t doubt_bytes = 0;
  };
  using OnMeasured = std::function<void(const Measurement&)>;

  explicit Bookings(MoveContext& move_context) : move_context_(move_context) {}

  // For book() and add_extras().
  void measure_for(std::span<const Request> requests, OnMeasured done);
  void measure_for(std::span<const Arrival> arrivals, OnMeasured done);

  // Books the ranks that it does not refuse, and the transfer's fewest streams.
  Refusals book(move::MoveId transfer, std::span<const Request> requests,
                const Measurement& measured);
  // Adds the memory for their files, for more streams and for twins' logs, as far as it goes.
  Extras add_extras(move::MoveId transfer, std::span<const Arrival> arrivals,
                    const Measurement& measured);
  // The freeze may have shown that the rank's ended children had huge pages.
  std::optional<move::Failure> raise_doubt(Rank rank, const move::Peak& peak);
  // Its new process is complete, so the reports that follow each arrival need not measure it.
  void settle(Rank rank, std::uint64_t used_bytes);
  void release(Rank rank);  // the streams go with a transfer's last rank

  std::uint32_t free_slots() const;
  std::uint64_t free_memory_bytes() const;  // for reports: it does not ask other jobs

 private:
  struct Booking {
    move::MoveId transfer;
    move::MemoryNeeds needs;
    std::uint64_t memory_bytes = 0;   // without the rank's growth to its peak
    int pid = 0;                      // while its new process grows
    std::uint64_t settled_bytes = 0;  // what that uses in the end
    bool is_as_at_source = false;     // see Replacement
  };

  // What is not promised to anybody.
  struct Room {
    std::uint32_t slots = 0;
    std::uint64_t bytes = 0;
    std::uint64_t bytes_at_peaks = 0;  // of all ranks; the same as `bytes` if those are not minded
    std::uint64_t doubt_bytes = 0;     // by this much those peaks may have been higher

    void take(std::uint64_t present_bytes, std::uint64_t growth_bytes = 0);
  };

  // While only ranks of one order arrive, and this node has as much room for them as their source
  // allowed. They are then as safe here as there, although the sum of their peaks may fit on
  // neither.
  struct Replacement {
    std::uint64_t order = 0;
    std::uint64_t surplus_bytes = 0;  // for their shared memory and their files in memory
  };

  std::optional<move::Failure> find_refusal(const Request& request, std::uint64_t stream_bytes,
                                            const Room& room) const;
  std::optional<move::Failure> add_files(Booking& booking, std::uint64_t bytes, Room& room);
  std::uint64_t twin_bytes(const Booking& booking) const;
  std::string add_twin(Booking& booking, Room& room) const;
  bool has_cpus_for_twins() const;
  move::Failure refuse_peak(std::uint64_t bytes, std::uint64_t free_bytes) const;
  bool is_empty() const;
  void claim();
  void measure_with_claim(std::uint64_t bytes, std::uint64_t growth_bytes, OnMeasured done);
  void measure(OnMeasured done);
  std::function<Measurement()> gauge_of_use() const;  // for any thread; it fills in only the use
  void compare_with_source(const move::SourceRoom& source, const Room& room);
  bool fits_as_at_source(const move::MemoryNeeds& needs, std::uint64_t bytes) const;
  void take_from_surplus(const move::MemoryNeeds& needs, std::uint64_t bytes);
  Room unused_bookings(const Measurement& measured) const;
  Room room_in(const Measurement& measured, bool minds_peaks) const;

  MoveContext& move_context_;
  std::map<Rank, Booking> bookings_;
  std::map<move::MoveId, std::uint64_t> stream_bytes_;  // of the transfers that have a booking
  std::optional<Replacement> replacement_;
  std::uint64_t unbooked_bytes_ = 0;  // after the last booking, with all ranks at their peaks
  std::uint64_t asked_bytes_ = 0;     // by the transfers that wait for a measurement
  std::uint64_t asked_growth_bytes_ = 0;
  std::uint64_t releases_ = 0;
};

}  // namespace ferry::agent
