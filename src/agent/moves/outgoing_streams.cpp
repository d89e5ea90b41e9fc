// A leaving rank's connections to its destination. outgoing.cpp has the rest.
#include "agent/moves/outgoing.h"
#include "base/log.h"
#include "base/timeouts/moves.h"
#include "base/timeouts/network.h"
#include "net/bulk_stream.h"

namespace ferry::agent {

using move::RetryPolicy;

namespace {

std::string failure_of(const net::Path& path) {
  return fmt::format("the network of {} has failed", path.interface);
}

}  // namespace

void Outgoing::act(Source::OpenHeartbeat open) {
  destination_voter_id_ = open.destination;
  open_stream(heartbeat_stream, {}, [this](std::unique_ptr<Stream> stream) {
    heartbeat_.emplace(move_context_.context.loop, std::move(stream), MoveHeartbeat::Role::lead,
                       [this](auto beat) {
                         if (!beat) return lose_destination(beat.error());
                         feed([](Source& source, Instant now) { source.on_heartbeat(now); });
                       });
  });
}

void Outgoing::act(Source::ConnectProbe) {
  log_warning("{}: the destination is silent; probing its port", log_.subject());
  const Context& context = move_context_.context;
  connect_probe_ =
      net::connect_to(context.loop, context.spec.nodes[report().destination].address,
                      move_context_.timing.silence, [this](const Result<Fd>& socket) {
                        if (socket)
                          feed([](Source& source, Instant) { source.on_connect_probe_answered(); });
                      });
}

// The agent shares its ranks' limits, and the kernel would kill the largest process: a rank.
Result<move::MemoryNeeds> Outgoing::reserve_memory() {
  const std::uint64_t needed = move::transfer_bytes_min(memory_bytes_);
  if (worker_state_->accepted.has(Loss::peak_memory)) return move::MemoryNeeds{memory_bytes_};
  if (const std::uint64_t spare = unreserved_memory_bytes(); spare < needed) {
    FERRY_TRY(worker_state_->accepted.check(
        Loss::peak_memory,
        "too little memory at the source: the copy needs {} MiB, and {} MiB are free with the "
        "ranks at their peaks, so the kernel might kill one",
        needed / mebibyte, spare / mebibyte));
  }
  reserved_bytes_ = needed;
  return move_context_.memory.needs_of(rank(), memory_bytes_);
}

// What other moves have reserved may already be in use, and then counts twice.
std::uint64_t Outgoing::unreserved_memory_bytes() const {
  std::uint64_t spare = move_context_.memory.spare_bytes_for_leaving();
  for (const auto& [rank, move] : move_context_.leaving)
    spare -= std::min(spare, move->reserved_bytes_);
  return spare;
}

void Outgoing::act(Source::OpenStreams open) {
  join_local_transfer();
  path_search_ = move_context_.link_broker.paths().find_for_state(
      report().destination,
      [this, open](const net::Paths& paths) { open_state_streams(paths, open.count_max); });
}

void Outgoing::open_state_streams(const net::Paths& paths, std::size_t count_max) {
  mtu_state_ = move_context_.link_broker.begin_copy(report().destination);
  const std::size_t moves = move_context_.leaving.size();
  const std::size_t count =
      std::min({choose_stream_count(memory_bytes_, moves, usable_cpu_count(), paths.size()),
                move::streams_that_fit(unreserved_memory_bytes() / moves),
                std::max(count_max, move::streams_min)});
  reserved_bytes_ += (count - move::streams_min) * move::stream_bytes;
  for (const net::Path& path : paths) {
    if (!path.ip.empty()) other_paths_[path.ip];
  }
  if (!other_paths_.empty()) watch_paths(paths);
  worker_state_->streams.resize(count);
  for (std::size_t index = 0; index < count; ++index) {
    open_stream(
        {index, count}, paths[index % paths.size()], [this, index](std::unique_ptr<Stream> stream) {
          worker_state_->streams[index] =
              metered(std::move(stream), meter_, move_context_.throttle);
          if (std::count(worker_state_->streams.begin(), worker_state_->streams.end(), nullptr) > 0)
            return;
          pass_local_files(LocalTransfer::Step::sent_ahead, [this] {
            feed([](Source& source, Instant now) { source.on_streams_open(now); });
          });
        });
  }
}

// The heartbeat takes the listed address, so it would not show that another network has failed.
void Outgoing::watch_paths(const net::Paths& paths) {
  path_timer_.every(timeouts::copy_sample_interval, [this, paths] {
    if (machine().phase() >= protocol::MovePhase::commit) return path_timer_.cancel();
    const auto lost = std::ranges::find_if(paths, [this](const net::Path& path) {
      return !move_context_.link_broker.paths().still_works(report().destination, path);
    });
    const auto stalled = std::ranges::find_if(paths, [this](const net::Path& path) {
      return !path.ip.empty() && other_paths_[path.ip].sample(timeouts::copy_sample_interval) >=
                                     timeouts::copy_path_stall;
    });
    if (lost != paths.end()) return abort(failure_of(*lost), RetryPolicy::try_later);
    if (stalled != paths.end()) abort_for_stream(failure_of(*stalled), RetryPolicy::try_later);
  });
}

void Outgoing::abort_for_stream(std::string reason, RetryPolicy retry_policy) {
  has_lost_stream_ |= machine().outcome().reason.empty();
  abort(std::move(reason), retry_policy);
}

// Nobody knows whether the destination or a network has broken a stream. So the next attempt takes
// the listed address alone, and only a failure there counts against the destination.
bool Outgoing::doubts_other_paths() const {
  return !other_paths_.empty() && !own_copy_failure_ &&
         (has_lost_stream_ || machine().has_destination_lost_stream());
}

// A destination whose port is flooded drops its oldest handshakes, so one that is cut is repeated.
void Outgoing::open_stream(StreamPlace place, const net::Path& path,
                           std::function<void(std::unique_ptr<Stream>)> use, int dials) {
  constexpr int dials_max = 4;
  const Context& context = move_context_.context;
  dials_.push_back(
      net::open_stream(context.loop, {context.spec.nodes[report().destination].address, path.ip},
                       context.credentials, context.self,
                       stream_ticket(destination_voter_id_, place), timeouts::state_stream_dial,
                       [this, use, place, path, dials](Result<std::unique_ptr<Stream>> stream) {
                         const std::string& ip = path.ip;
                         if (!stream) {
                           const int number = stream.error().error_number;
                           if ((number == EPIPE || number == ECONNRESET) && dials < dials_max)
                             return open_stream(place, path, use, dials + 1);
                           has_lost_stream_ |= !ip.empty() && machine().outcome().reason.empty();
                           return lose_destination(stream.error());
                         }
                         if (!ip.empty()) other_paths_[ip].add((*stream)->socket());
                         use(std::move(*stream));
                       }));
}

void Outgoing::lose_destination(const Error& error) {
  abort(fmt::format("lost the stream to {}: {}", move_context_.name_of(report().destination),
                    error.message),
        RetryPolicy::try_elsewhere);
}

void Outgoing::close_streams() {
  dials_.clear();
  path_search_.reset();
  path_timer_.cancel();
  copy_timer_.cancel();
  meter_->note_break(Meter::Break::move_ended);
  for (const auto& stream : worker_state_->streams) {
    if (stream) stream->cancel();
  }
}

}  // namespace ferry::agent
