#include "agent/moves/bookings.h"

#include "agent/moves/memory.h"
#include "agent/moves/move_streams.h"
#include "agent/moves/rank_profile.h"
#include "base/loss.h"

namespace ferry::agent {

std::optional<move::DestinationAborted> Bookings::book(Rank rank, const move::MemoryNeeds& needs) {
  using enum move::RetryPolicy;
  const protocol::NodeSpec& node = move_context_.context.spec.nodes[move_context_.context.self];
  const auto refuse = [&](const std::string& why, move::RetryPolicy policy) {
    return move::DestinationAborted{node.name + " " + why, policy};
  };
  if (move_context_.cordon != protocol::Cordon::open) {
    return refuse(fmt::format("is drained or draining; `ferry undrain {}` opens it", node.name),
                  undrain);
  }
  if (move_context_.ranks.find(rank) || bookings_.contains(rank)) {
    return refuse("is still busy with an earlier move of the rank", try_later);
  }
  if (free_slots() == 0) {
    return refuse(fmt::format("has no room: no slot of its {} is free", node.slots), make_room);
  }
  const std::uint64_t memory_bytes = move::MemoryNeeds{needs.bytes}.bytes_to_book();
  if (const std::uint64_t free = free_memory_bytes(); free < memory_bytes) {
    return refuse(fmt::format("has too little memory: the rank needs {} MiB, and {} MiB are free",
                              memory_bytes / mebibyte, free / mebibyte),
                  make_room);
  }
  if (const std::uint64_t room = room_for(needs); room < needs.bytes_to_book()) {
    return refuse(
        fmt::format("has too little memory: at its peak the rank needs {} MiB, and {} MiB are free "
                    "when the ranks there are at theirs; if such peaks do not come again, give "
                    "--accept {}",
                    needs.bytes_to_book() / mebibyte, room / mebibyte, name_of(Loss::peak_memory)),
        make_room);
  }
  bookings_[rank] = {needs, needs.bytes_to_book()};
  return std::nullopt;
}

Result<> Bookings::add_files(Rank rank, std::uint64_t memory_bytes) {
  if (memory_bytes == 0) return {};
  if (const std::uint64_t free = room_for(bookings_.at(rank).needs); free < memory_bytes) {
    return fail(
        "too little memory: the rank's files on tmpfs or in memory need {} MiB, and {} MiB "
        "are left beside the rank itself; remove files, or give the agent a TMPDIR on a disk",
        memory_bytes / mebibyte, free / mebibyte);
  }
  bookings_.at(rank).memory_bytes += memory_bytes;
  return {};
}

// A twin that shares a CPU with a running rank slows the job for as long as the replay lasts.
std::string Bookings::add_twin(Rank rank) {
  constexpr std::uint64_t reserve_bytes = 256 * mebibyte;
  constexpr std::uint64_t log_bytes = replay::pointer_table_bytes + replay::twin_log_bytes;
  const std::size_t running = move_context_.running_ranks();
  if (running > 0 && running + bookings_.size() > usable_cpu_count())
    return "its destination has no free CPU";
  // The twin and the rank's new process have one memory, which Slurm would count for each.
  Booking& booking = bookings_.at(rank);
  const std::uint64_t twin_bytes =
      log_bytes + (move_context_.memory.is_polled() ? booking.needs.bytes_to_book() : 0);
  if (room_for(booking.needs) < twin_bytes + reserve_bytes)
    return "its destination has no memory to spare";
  booking.memory_bytes += twin_bytes;
  return "";
}

// Most of the room is left to the arrivals that may follow.
std::uint32_t Bookings::add_streams(Rank rank) {
  constexpr std::uint64_t shares = 8;
  Booking& booking = bookings_.at(rank);
  const std::size_t count =
      std::min(state_streams_max, move::streams_that_fit(room_for(booking.needs) / shares));
  booking.memory_bytes += (count - move::streams_min) * move::stream_bytes;
  return count;
}

std::uint32_t Bookings::free_slots() const {
  const std::size_t slots = move_context_.context.spec.nodes[move_context_.context.self].slots;
  return slots - std::min(slots, move_context_.running_ranks() + bookings_.size());
}

std::uint64_t Bookings::free_memory_bytes() const {
  return room_for({});
}

std::uint64_t Bookings::room_for(const move::MemoryNeeds& needs) const {
  NodeMemory& memory = move_context_.memory;
  const std::uint64_t unused = unused_bookings();
  const std::uint64_t free = needs.minds_peaks() ? memory.spare_bytes() : memory.available_bytes();
  return free - std::min(free, unused);
}

std::uint64_t Bookings::unused_bookings() const {
  std::uint64_t bytes = 0;
  for (const auto& [rank, booking] : bookings_)
    bytes +=
        booking.memory_bytes - std::min(booking.memory_bytes, private_memory_bytes(booking.pid));
  return bytes;
}

}  // namespace ferry::agent
