// What the parts of one transfer's source share.
#pragma once

#include "agent/moves/move_context.h"
#include "agent/moves/source/home_cpus.h"
#include "base/loss.h"
#include "image/group_memory/departure.h"
#include "image/replay/snapshot_buffer.h"
#include "protocol/transfer/source.h"

namespace ferry::agent {

using Source = protocol::transfer::Source;

struct TransferContext {
  MoveContext& node;
  const Source& machine;
  AcceptedLosses accepted;
  std::function<void(std::function<void(Source&, Instant now)>)> feed;  // as Driver::feed()
  std::shared_ptr<image::GroupMemoryDeparture> group_memory =
      std::make_shared<image::GroupMemoryDeparture>();
  // Its replays own them, so that the event loop does not have to free them.
  mutable std::weak_ptr<image::SnapshotBuffers> snapshot_buffers;
  HomeCpus home_cpus = find_home_cpus(node.ranks);

  NodeId destination() const { return machine.plan().destination; }

  void abort(move::Failure failure) const {
    feed([failure](Source& source, Instant now) { source.abort(failure, now); });
  }

  void drop(Rank rank, move::Failure failure) const {
    feed([rank, failure](Source& source, Instant now) { source.drop(rank, failure, now); });
  }

  std::string describe_parties(Rank rank) const {
    return node.describe_parties(machine.report(rank), machine.move().witness());
  }
};

}  // namespace ferry::agent
