#include "agent/moves/bookings.h"

#include "agent/memory/memory.h"
#include "agent/moves/move_streams.h"
#include "agent/moves/rank_profile.h"
#include "base/loss.h"

namespace ferry::agent {

// The claim comes first, so of two jobs that book at once at least one sees the other.
std::optional<move::DestinationAborted> Bookings::book(const move::Prepare& request) {
  claim(request.memory.present_bytes(), request.memory.growth_bytes());
  auto refusal = try_to_book(request);
  claim();
  return refusal;
}

void Bookings::release(Rank rank) {
  bookings_.erase(rank);
  claim();
}

void Bookings::claim(std::uint64_t more_bytes, std::uint64_t more_growth_bytes) {
  for (const auto& [rank, booking] : bookings_) {
    more_bytes += booking.memory_bytes;
    more_growth_bytes += booking.needs.growth_bytes();
  }
  move_context_.memory.claim_for_arrivals(more_bytes, more_growth_bytes);
}

bool Bookings::add(Booking& booking, std::uint64_t bytes,
                   const std::function<bool()>& is_room_left) {
  claim(bytes);
  const bool fits = is_room_left();
  if (fits) booking.memory_bytes += bytes;
  claim();
  return fits;
}

std::optional<move::DestinationAborted> Bookings::try_to_book(const move::Prepare& request) {
  const Rank rank = request.rank;
  const move::MemoryNeeds& needs = request.memory;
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
  if (free_slots() == 0 && !request.oversubscribes) {
    return refuse(fmt::format("has no room: no slot of its {} is free; --oversubscribe allows more",
                              node.slots),
                  free_slot);
  }
  const std::uint64_t memory_bytes = needs.present_bytes();
  if (const std::uint64_t free = room_for({}); free < memory_bytes) {
    return refuse(fmt::format("has too little memory: the rank needs {} MiB, and {} MiB are free",
                              memory_bytes / mebibyte, free / mebibyte),
                  make_room);
  }
  if (move_context_.running_ranks() == 0 && bookings_.empty())
    compare_with_source(needs.source_room);
  if (const std::uint64_t room = room_for(needs);
      room < needs.bytes_to_book() && !fits_as_at_source(needs, needs.shared_bytes)) {
    return refuse(
        fmt::format("has too little memory: at its peak the rank needs {} MiB, and {} MiB are free "
                    "when the ranks there are at theirs; if such peaks do not come again, give "
                    "--accept {}",
                    needs.bytes_to_book() / mebibyte, room / mebibyte, name_of(Loss::peak_memory)),
        make_room);
  }
  take_from_surplus(needs, needs.shared_bytes);
  bookings_[rank] = {needs, memory_bytes};
  return std::nullopt;
}

// Equal nodes never have quite the same amount free.
void Bookings::compare_with_source(const move::SourceRoom& source) {
  constexpr std::uint64_t parts_of_tolerance = 64;
  const std::uint64_t room =
      move_context_.memory.available_beside_other_jobs() + source.bytes / parts_of_tolerance;
  replacement_.reset();
  if (source.order != 0 && room >= source.bytes) replacement_ = {source.order, room - source.bytes};
}

bool Bookings::fits_as_at_source(const move::MemoryNeeds& needs, std::uint64_t bytes) const {
  return replacement_ && replacement_->order == needs.source_room.order &&
         bytes <= replacement_->surplus_bytes;
}

void Bookings::take_from_surplus(const move::MemoryNeeds& needs, std::uint64_t bytes) {
  if (!replacement_ || !fits_as_at_source(needs, bytes)) return replacement_.reset();
  replacement_->surplus_bytes -= bytes;
}

Result<> Bookings::add_files(Rank rank, std::uint64_t memory_bytes) {
  if (memory_bytes == 0) return {};
  const move::MemoryNeeds& needs = bookings_.at(rank).needs;
  std::uint64_t free = 0;
  const auto is_room_left = [&] {
    free = fits_as_at_source(needs, memory_bytes) ? room_for({}) : room_for(needs);
    return free >= memory_bytes;
  };
  if (!add(bookings_.at(rank), memory_bytes, is_room_left)) {
    return fail(
        "too little memory: the rank's files on tmpfs or in memory need {} MiB, and {} MiB "
        "are left beside the rank itself; remove files, or give the agent a TMPDIR on a disk",
        memory_bytes / mebibyte, free / mebibyte);
  }
  take_from_surplus(needs, memory_bytes);
  return {};
}

std::uint64_t Bookings::room_for_files(Rank rank) const {
  const move::MemoryNeeds& needs = bookings_.at(rank).needs;
  const std::uint64_t surplus = fits_as_at_source(needs, 0) ? replacement_->surplus_bytes : 0;
  return std::max(room_for(needs), std::min(room_for({}), surplus));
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
  const auto is_room_left = [&] { return room_for(booking.needs) >= twin_bytes + reserve_bytes; };
  return add(booking, twin_bytes, is_room_left) ? "" : "its destination has no memory to spare";
}

// Most of the room is left to the arrivals that may follow.
std::uint32_t Bookings::add_streams(Rank rank) {
  constexpr std::uint64_t shares = 8;
  Booking& booking = bookings_.at(rank);
  const std::size_t count =
      std::min(state_streams_max, move::streams_that_fit(room_for(booking.needs) / shares));
  booking.memory_bytes += (count - move::streams_min) * move::stream_bytes;
  claim();
  return count;
}

std::uint32_t Bookings::free_slots() const {
  const std::size_t slots = move_context_.context.spec.nodes[move_context_.context.self].slots;
  return slots - std::min(slots, move_context_.running_ranks() + bookings_.size());
}

std::uint64_t Bookings::free_memory_bytes() const {
  const std::uint64_t free = move_context_.memory.available_bytes();
  return free - std::min(free, unused_bookings(false));
}

std::uint64_t Bookings::room_for(const move::MemoryNeeds& needs) const {
  NodeMemory& memory = move_context_.memory;
  const std::uint64_t unused = unused_bookings(needs.minds_peaks());
  const std::uint64_t free =
      needs.minds_peaks() ? memory.spare_bytes() : memory.available_beside_other_arrivals();
  return free - std::min(free, unused);
}

std::uint64_t Bookings::unused_bookings(bool at_peaks) const {
  std::uint64_t bytes = 0;
  for (const auto& [rank, booking] : bookings_) {
    const std::uint64_t booked =
        booking.memory_bytes + (at_peaks ? booking.needs.growth_bytes() : 0);
    bytes += booked - std::min(booked, private_memory_bytes(booking.pid));
  }
  return bytes;
}

}  // namespace ferry::agent
