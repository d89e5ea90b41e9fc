#include "agent/moves/destination/incoming_link.h"

namespace ferry::agent {

IncomingLink::~IncomingLink() {
  if (pool_) pool_->cancel_all();
}

void IncomingLink::offer(NodeId caller, std::uint64_t ticket, std::unique_ptr<Stream>& stream) {
  const std::optional<StreamPlace> place = place_of(ticket, transfer_.machine.plan().voter_id);
  if (caller != transfer_.machine.plan().source || !place) return;
  if (place->count > 0) return add_to_lane(*place, stream);
  if (heartbeat_) return;
  heartbeat_.emplace(transfer_.node.context.loop, std::move(stream), MoveHeartbeat::Role::echo,
                     [this](const auto& beat) { hear(beat); });
}

void IncomingLink::add_to_lane(StreamPlace place, std::unique_ptr<Stream>& stream) {
  if (!pool_) {
    pool_ = std::make_shared<StreamPool>(Side::destination, place.count,
                                         transfer_.machine.roster().going_ranks());
  }
  if (place.count == pool_->width() && pool_->add(place.lane, place.index, std::move(stream)))
    transfer_.feed([](Destination& destination, Instant now) { destination.on_streams_open(now); });
}

void IncomingLink::hear(const Result<protocol::MovePhase>& beat) {
  if (beat) source_phase_ = *beat;
  transfer_.feed([beat](Destination& destination, Instant now) {
    if (beat) return destination.on_heartbeat(now);
    destination.on_stream_broken("the stream from the source broke: " + beat.error().message, now);
  });
}

}  // namespace ferry::agent
