#include "agent/moves/source/outgoing_link.h"

#include "base/timeouts/moves.h"
#include "net/bulk_stream.h"

namespace ferry::agent {
namespace {

// An agent takes only so many callers at a time, and several sources may dial it at once.
constexpr std::size_t dials_at_once_max = 32;

}  // namespace

void OutgoingLink::open_heartbeat(move::VoterId destination) {
  destination_ = destination;
  dial(heartbeat_stream, {}, [this](std::unique_ptr<Stream> stream) {
    heartbeat_.emplace(
        transfer_.node.context.loop, std::move(stream), MoveHeartbeat::Role::lead,
        [this](auto beat) {
          if (!beat) return lose_destination(beat.error(), false);
          transfer_.feed([](Source& source, Instant now) { source.on_heartbeat(now); });
        });
  });
}

void OutgoingLink::announce(protocol::MovePhase phase) {
  if (heartbeat_) heartbeat_->announce(phase);
}

void OutgoingLink::probe_ports() {
  probe_.emplace(transfer_);
}

void OutgoingLink::open_streams(std::size_t count_max, bool may_be_wide) {
  net::Pending search = transfer_.node.link_broker.paths().find_for_state(
      transfer_.destination(), [this, count_max, may_be_wide](const net::Paths& paths) {
        paths_ = paths;
        if (std::ranges::any_of(paths, [](const net::Path& path) { return !path.ip.empty(); }))
          transfer_.feed([](Source& source, Instant) { source.on_other_paths_chosen(); });
        make_pool(count_max, may_be_wide);
      });
  dials_.push_back(std::move(search));
}

void OutgoingLink::make_pool(std::size_t count_max, bool may_be_wide) {
  const std::vector<Rank> going = transfer_.machine.roster().going_ranks();
  if (going.empty() || !transfer_.machine.goes(going.front())) return;
  std::uint64_t largest = 0;
  for (const Rank rank : going) largest = std::max(largest, ranks_.at(rank).memory_bytes());
  const std::size_t cpus = usable_cpu_count();
  const bool is_wave = transfer_.machine.plan().is_wave;
  const std::size_t senders = is_wave ? going.size() : transfer_.node.leaving.size();
  const PoolShape shape = fit_pool(
      {going.size(), choose_lane_width(largest, senders, cpus, paths_.size())},
      std::min({useful_streams_max(going.size(), cpus), memory_.streams_that_fit(), count_max}));
  std::size_t width = shape.width;
  if ((may_be_wide || is_wave) && transfer_.node.running_ranks() == cpus &&
      has_descriptors_for_wide_lanes(cpus)) {
    width = std::clamp(choose_full_node_lane_width(largest, cpus, paths_.size()), shape.width,
                       is_wave ? lane_width_max : shape.lanes * shape.width);
  }
  memory_.reserve_streams(shape.lanes * shape.width);
  takes_turns_ = shape.lanes < going.size();
  may_have_twins_.insert(going.data(), going.data() + shape.lanes - (takes_turns_ ? 1 : 0));
  pool_ = std::make_shared<StreamPool>(Side::source, width, going);
  watch_.emplace(transfer_, ranks_, *pool_, paths_);
  for (const Rank rank : going) {
    ranks_.at(rank).work().attach(pool_, shape, takes_turns_, [this](const Error& error) {
      if (watch_ && error.error_number == ETIMEDOUT) watch_->on_timeout();
      if (heartbeat_) heartbeat_->beat_now();
    });
  }
  for (std::size_t lane = 0; lane < shape.lanes; ++lane) open_lane();
  for (std::size_t dials = 0; dials < dials_at_once_max; ++dials) dial_next();
}

void OutgoingLink::open_lane() {
  const std::uint16_t lane = lanes_begun_++;
  for (std::size_t index = 0; index < pool_->width(); ++index)
    undialled_.push_back({index, pool_->width(), lane});
}

void OutgoingLink::dial_next() {
  if (undialled_.empty()) return;
  const StreamPlace place = undialled_.front();
  undialled_.pop_front();
  const net::Path& path = paths_[(place.lane * place.count + place.index) % paths_.size()];
  dial(place, path, [this, place, ip = path.ip](std::unique_ptr<Stream> stream) {
    watch_->add(ip, stream->socket());
    dial_next();
    if (pool_->add(place.lane, place.index, std::move(stream)) && ++lanes_open_ == lanes_begun_)
      transfer_.feed([](Source& source, Instant now) { source.on_streams_open(now); });
  });
}

// A destination whose port is flooded drops its oldest handshakes, so one that is cut is repeated.
void OutgoingLink::dial(StreamPlace place, const net::Path& path, Use use, int dials) {
  constexpr int dials_max = 4;
  const Context& context = transfer_.node.context;
  dials_.push_back(net::open_stream(
      context.loop, {context.spec.nodes[transfer_.destination()].address, path.ip},
      context.credentials, context.self, stream_ticket(destination_, place),
      timeouts::state_stream_dial,
      [this, use = std::move(use), place, path, dials](Result<std::unique_ptr<Stream>> stream) {
        if (stream) return use(std::move(*stream));
        const int number = stream.error().error_number;
        if ((number == EPIPE || number == ECONNRESET) && dials < dials_max)
          return dial(place, path, use, dials + 1);
        lose_destination(stream.error(), !path.ip.empty());
      },
      net::Packets::unpaced));
}

void OutgoingLink::lose_destination(const Error& error, bool has_lost_stream) {
  transfer_.abort({fmt::format("lost the stream to {}: {}",
                               transfer_.node.name_of(transfer_.destination()), error.message),
                   move::RetryPolicy::try_elsewhere, has_lost_stream});
}

// A lane that the rank has is broken, and the ranks that wait for one get another.
void OutgoingLink::on_dropped(Rank rank) {
  if (pool_) ranks_.at(rank).work().meter->note_break(Meter::Break::move_ended);
  if (transfer_.machine.step() == Source::Step::resume) return close_streams();
  if (!pool_ || !pool_->cancel(rank) || !takes_turns_) return;
  open_lane();
  dial_next();
}

void OutgoingLink::close_streams() {
  dials_.clear();
  watch_.reset();
  if (!pool_) return;
  for (auto& [rank, leaving] : ranks_) leaving.work().meter->note_break(Meter::Break::move_ended);
  std::exchange(pool_, nullptr)->cancel_all();
}

}  // namespace ferry::agent
