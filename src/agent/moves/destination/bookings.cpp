#include "agent/moves/destination/bookings.h"

#include <unistd.h>

#include "agent/memory/memory.h"
#include "agent/moves/move_streams.h"
#include "agent/moves/rank_profile.h"
#include "base/loss.h"
#include "image/group_memory/arrival.h"

namespace ferry::agent {
namespace {

// A rank that has a lane also has the directories open that lead to its files.
std::size_t streams_with_descriptors(std::size_t ranks) {
  constexpr std::size_t per_rank = 15;
  constexpr std::size_t per_stream = 8;
  const std::size_t limit = sysconf(_SC_OPEN_MAX);
  return std::max<std::size_t>(less(limit - limit / 8, per_rank * ranks) / per_stream,
                               move::streams_min);
}

}  // namespace

void Bookings::Room::take(std::uint64_t present_bytes, std::uint64_t growth_bytes) {
  bytes = less(bytes, present_bytes);
  bytes_at_peaks = less(bytes_at_peaks, present_bytes + growth_bytes);
}

void Bookings::measure_for(std::span<const Request> requests, OnMeasured done) {
  std::uint64_t present_bytes = move::pool_bytes_min;
  std::uint64_t growth_bytes = 0;
  for (const Request& request : requests) {
    present_bytes += request.needs.present_bytes();
    growth_bytes += request.needs.growth_bytes();
  }
  measure_with_claim(present_bytes, growth_bytes, std::move(done));
}

void Bookings::measure_for(std::span<const Arrival> arrivals, OnMeasured done) {
  const bool has_cpus = has_cpus_for_twins();
  std::uint64_t wanted_bytes = 0;
  for (const Arrival& arrival : arrivals) {
    Booking& booking = bookings_.at(arrival.rank);
    booking.pid = arrival.pid;
    wanted_bytes += arrival.file_bytes + (has_cpus ? twin_bytes(booking) : 0);
  }
  measure_with_claim(wanted_bytes, 0, std::move(done));
}

// The claim comes first, so of two jobs that book at once at least one sees the other.
void Bookings::measure_with_claim(std::uint64_t bytes, std::uint64_t growth_bytes,
                                  OnMeasured done) {
  asked_bytes_ += bytes;
  asked_growth_bytes_ += growth_bytes;
  claim();
  measure([=, this, done = std::move(done)](const Measurement& measured) {
    asked_bytes_ -= bytes;
    asked_growth_bytes_ -= growth_bytes;
    done(measured);
    claim();
  });
}

// A rank that has begun to run meanwhile is neither in the measurement nor among the bookings.
void Bookings::measure(OnMeasured done) {
  move_context_.memory.measure(
      [gauge = gauge_of_use()](const MemoryMeter& meter) {
        Measurement measured = gauge();
        measured.beside_other_arrivals = meter.available_beside(MemoryClaim::Until::arrived);
        measured.spare_bytes = meter.spare_bytes();
        measured.doubt_bytes = meter.doubt_bytes();
        return measured;
      },
      [this, done = std::move(done), releases = releases_](const Result<Measurement>& measured) {
        releases == releases_ ? done(measured.value_or(Measurement())) : measure(done);
      });
}

std::function<Bookings::Measurement()> Bookings::gauge_of_use() const {
  return [bookings = bookings_] {
    Measurement measured{.group_bytes = image::GroupMemoryArrival::used_bytes_of_all()};
    for (const auto& [rank, booking] : bookings) {
      measured.used_bytes[rank] =
          booking.pid != 0 ? private_memory_bytes(booking.pid) : booking.settled_bytes;
    }
    return measured;
  };
}

Bookings::Refusals Bookings::book(move::MoveId transfer, std::span<const Request> requests,
                                  const Measurement& measured) {
  const move::MemoryNeeds& first = requests.front().needs;
  Room room = room_in(measured, first.minds_peaks());
  if (!fits_as_at_source(first, 0) || is_empty()) compare_with_source(first.source_room, room);
  Refusals refusals;
  for (const Request& request : requests) {
    const move::MemoryNeeds& needs = request.needs;
    const std::uint64_t streams = stream_bytes_.contains(transfer) ? 0 : move::pool_bytes_min;
    if (auto refusal = find_refusal(request, streams, room)) {
      refusals[request.rank] = std::move(*refusal);
      continue;
    }
    take_from_surplus(needs, needs.shared_bytes);
    room.take(needs.present_bytes() + streams, needs.growth_bytes());
    room.doubt_bytes += needs.doubt_bytes();
    room.slots = less(room.slots, 1);
    stream_bytes_[transfer] += streams;
    bookings_[request.rank] = {transfer, needs, needs.present_bytes()};
    bookings_[request.rank].is_as_at_source = fits_as_at_source(needs, 0);
    unbooked_bytes_ = less(room.bytes_at_peaks, room.doubt_bytes);
  }
  return refusals;
}

void Bookings::settle(Rank rank, std::uint64_t used_bytes) {
  Booking& booking = bookings_.at(rank);
  booking.pid = 0;
  booking.settled_bytes = used_bytes;
}

void Bookings::release(Rank rank) {
  const move::MoveId transfer = bookings_.extract(rank).mapped().transfer;
  ++releases_;
  const auto belongs = [&](const auto& entry) { return entry.second.transfer == transfer; };
  if (std::ranges::none_of(bookings_, belongs)) stream_bytes_.erase(transfer);
  claim();
}

void Bookings::claim() {
  std::uint64_t more_bytes = asked_bytes_;
  std::uint64_t more_growth_bytes = asked_growth_bytes_;
  for (const auto& [transfer, bytes] : stream_bytes_) more_bytes += bytes;
  for (const auto& [rank, booking] : bookings_) {
    more_bytes += booking.memory_bytes;
    more_growth_bytes += booking.needs.growth_bytes();
  }
  move_context_.memory.claim_for_arrivals(more_bytes, more_growth_bytes);
}

std::optional<move::Failure> Bookings::find_refusal(const Request& request,
                                                    std::uint64_t stream_bytes,
                                                    const Room& room) const {
  const move::MemoryNeeds& needs = request.needs;
  using enum move::RetryPolicy;
  const protocol::NodeSpec& node = move_context_.context.spec.nodes[move_context_.context.self];
  const auto refuse = [&](const std::string& why, move::RetryPolicy policy) {
    return move::Failure{node.name + " " + why, policy};
  };
  if (move_context_.cordon != protocol::Cordon::open &&
      !move_context_.awaits_return_of(request.rank)) {
    return refuse(fmt::format("is drained or draining; `ferry undrain {}` opens it", node.name),
                  undrain);
  }
  if (move_context_.ranks.find(request.rank) || bookings_.contains(request.rank)) {
    return refuse("is still busy with an earlier move of the rank", try_later);
  }
  if (room.slots == 0 && !request.oversubscribes) {
    return refuse(fmt::format("has no room: no slot of its {} is free; --oversubscribe allows more",
                              node.slots),
                  free_slot);
  }
  if (const std::uint64_t bytes = needs.present_bytes() + stream_bytes; room.bytes < bytes) {
    return refuse(fmt::format("has too little memory: the rank needs {} MiB, and {} MiB are free",
                              bytes / mebibyte, room.bytes / mebibyte),
                  make_room);
  }
  const std::uint64_t free_bytes = less(room.bytes_at_peaks, room.doubt_bytes);
  if (const std::uint64_t bytes = needs.bytes_to_book() + needs.doubt_bytes() + stream_bytes;
      free_bytes < bytes && !fits_as_at_source(needs, needs.shared_bytes)) {
    return refuse_peak(bytes, free_bytes);
  }
  return std::nullopt;
}

move::Failure Bookings::refuse_peak(std::uint64_t bytes, std::uint64_t free_bytes) const {
  return {fmt::format(
              "{} has too little memory: at its peak the rank needs {} MiB, and {} MiB are free "
              "when the ranks there are at theirs; if such peaks do not come again, give "
              "--accept {}",
              move_context_.name_of(move_context_.context.self), bytes / mebibyte,
              free_bytes / mebibyte, name_of(Loss::peak_memory)),
          move::RetryPolicy::make_room};
}

std::optional<move::Failure> Bookings::raise_doubt(Rank rank, const move::Peak& peak) {
  Booking& booking = bookings_.at(rank);
  move::MemoryNeeds& needs = booking.needs;
  const std::uint64_t more = less(less(peak.possible_bytes, peak.bytes), needs.doubt_bytes());
  if (!needs.minds_peaks() || booking.is_as_at_source) return std::nullopt;
  const std::uint64_t booked = needs.bytes_to_book() + needs.doubt_bytes();
  if (more > unbooked_bytes_) return refuse_peak(booked + more, booked + unbooked_bytes_);
  unbooked_bytes_ -= more;
  needs.peak.possible_bytes += more;
  return std::nullopt;
}

bool Bookings::is_empty() const {
  return move_context_.running_ranks() == 0 && bookings_.empty();
}

// Equal nodes never have quite the same amount free. Between nodes that draw on the same memory, a
// move changes nothing.
void Bookings::compare_with_source(const move::SourceRoom& source, const Room& room) {
  constexpr std::uint64_t parts_of_tolerance = 64;
  replacement_.reset();
  if (source.order == 0) return;
  std::uint64_t bytes = less(room.bytes_at_peaks, room.doubt_bytes);
  if (is_empty() && move_context_.memory.is_as_large_as(source))
    bytes += source.bytes / parts_of_tolerance;
  if (move_context_.memory.shares_memory_with(source))
    replacement_ = {source.order, room.bytes};
  else if (bytes >= source.bytes)
    replacement_ = {source.order, bytes - source.bytes};
}

bool Bookings::fits_as_at_source(const move::MemoryNeeds& needs, std::uint64_t bytes) const {
  return replacement_ && replacement_->order == needs.source_room.order &&
         bytes <= replacement_->surplus_bytes;
}

void Bookings::take_from_surplus(const move::MemoryNeeds& needs, std::uint64_t bytes) {
  if (!replacement_ || !fits_as_at_source(needs, bytes)) return replacement_.reset();
  replacement_->surplus_bytes -= bytes;
}

// A twin that shares a CPU with a running rank slows the job for as long as the replay lasts.
bool Bookings::has_cpus_for_twins() const {
  const std::size_t running = move_context_.running_ranks();
  return running == 0 || running + bookings_.size() <= usable_cpu_count();
}

Bookings::Extras Bookings::add_extras(move::MoveId transfer, std::span<const Arrival> arrivals,
                                      const Measurement& measured) {
  const std::size_t cpus = usable_cpu_count();
  const bool has_cpus = has_cpus_for_twins();
  const move::MemoryNeeds& first = bookings_.at(arrivals.front().rank).needs;
  Room room = room_in(measured, first.minds_peaks());
  Extras extras;
  for (const Arrival& arrival : arrivals) {
    if (auto refusal = add_files(bookings_.at(arrival.rank), arrival.file_bytes, room))
      extras.refusals[arrival.rank] = std::move(*refusal);
  }
  constexpr std::uint64_t shares = 8;  // most of the room is left to the transfers that may follow
  extras.streams_max =
      std::min({useful_streams_max(arrivals.size(), cpus),
                streams_with_descriptors(move_context_.running_ranks() + bookings_.size()),
                move::streams_that_fit(room.bytes_at_peaks / shares)});
  extras.takes_wide_lanes =
      has_descriptors_for_wide_lanes(move_context_.running_ranks() + bookings_.size());
  stream_bytes_.at(transfer) = move::pool_bytes(extras.streams_max);
  room.take(stream_bytes_.at(transfer) - move::pool_bytes_min);
  for (const Arrival& arrival : arrivals) {
    extras.twin_obstacles[arrival.rank] =
        has_cpus ? add_twin(bookings_.at(arrival.rank), room) : "its destination has no free CPU";
  }
  const std::uint64_t surplus = fits_as_at_source(first, 0) ? replacement_->surplus_bytes : 0;
  extras.room_for_files = std::max(room.bytes_at_peaks, std::min(room.bytes, surplus));
  return extras;
}

std::optional<move::Failure> Bookings::add_files(Booking& booking, std::uint64_t bytes,
                                                 Room& room) {
  if (bytes == 0) return std::nullopt;
  const std::uint64_t free =
      fits_as_at_source(booking.needs, bytes) ? room.bytes : room.bytes_at_peaks;
  if (free < bytes) {
    return move::Failure{fmt::format(
        "{}: too little memory: the rank's files on tmpfs or in memory need {} MiB, and {} MiB "
        "are left beside the rank itself; remove files, or give the job a TMPDIR on a disk",
        move_context_.name_of(move_context_.context.self), bytes / mebibyte, free / mebibyte)};
  }
  booking.memory_bytes += bytes;
  room.take(bytes);
  unbooked_bytes_ = less(unbooked_bytes_, bytes);
  take_from_surplus(booking.needs, bytes);
  return std::nullopt;
}

// The twin and the rank's new process have one memory, which Slurm would count for each.
std::uint64_t Bookings::twin_bytes(const Booking& booking) const {
  constexpr std::uint64_t log_bytes = replay::pointer_table_bytes + replay::twin_log_bytes;
  return log_bytes + (move_context_.memory.is_polled() ? booking.needs.bytes_to_book() : 0);
}

// Returns why there is no room, if there is none.
std::string Bookings::add_twin(Booking& booking, Room& room) const {
  constexpr std::uint64_t reserve_bytes = 256 * mebibyte;
  const std::uint64_t bytes = twin_bytes(booking);
  if (room.bytes_at_peaks < bytes + reserve_bytes) return "its destination has no memory to spare";
  booking.memory_bytes += bytes;
  room.take(bytes);
  return "";
}

std::uint32_t Bookings::free_slots() const {
  const std::size_t slots = move_context_.context.spec.nodes[move_context_.context.self].slots;
  return slots - std::min(slots, move_context_.running_ranks() + bookings_.size());
}

std::uint64_t Bookings::free_memory_bytes() const {
  return less(move_context_.memory.available_bytes(), unused_bookings(gauge_of_use()()).bytes);
}

Bookings::Room Bookings::room_in(const Measurement& measured, bool minds_peaks) const {
  const Room unused = unused_bookings(measured);
  const std::uint64_t bytes = less(measured.beside_other_arrivals, unused.bytes);
  return {free_slots(), bytes,
          minds_peaks ? less(measured.spare_bytes, unused.bytes_at_peaks) : bytes,
          minds_peaks ? measured.doubt_bytes + unused.doubt_bytes : 0};
}

Bookings::Room Bookings::unused_bookings(const Measurement& measured) const {
  Room unused;
  for (const auto& [transfer, bytes] : stream_bytes_) unused.bytes += bytes;
  unused.bytes_at_peaks = unused.bytes;
  for (const auto& [rank, booking] : bookings_) {
    const std::uint64_t used =
        measured.used_bytes.contains(rank) ? measured.used_bytes.at(rank) : 0;
    unused.doubt_bytes += booking.needs.doubt_bytes();
    unused.bytes += less(booking.memory_bytes, used);
    unused.bytes_at_peaks += less(booking.memory_bytes + booking.needs.growth_bytes(), used);
  }
  unused.take(measured.group_bytes, 0);
  return unused;
}

}  // namespace ferry::agent
