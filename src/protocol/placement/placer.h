// The root's part in placement. Every order asks the root, which places each beside those that it
// has placed before. So drains form one problem, however they were ordered.
//
// A promise is kept only until its source reports the moves. So a new root needs nothing but the
// reports.
#pragma once

#include "protocol/placement/place.h"

namespace ferry::protocol::placement {

class Placer {
 public:
  // A request that is repeated gets the same answer.
  Placement answer(const JobSpec& spec, const Request& request, std::span<const NodeView> nodes,
                   Instant now);

 private:
  struct Promise {
    NodeId source = 0;
    Ticket ticket;
    Placement placement;
    std::vector<MoveReport> moves;  // never empty
    Instant until;                  // in case the source is lost
  };

  std::vector<Promise> promises_;     // oldest first; at most one for each ticket
  std::optional<std::size_t> share_;  // see place(); set by the first request
};

}  // namespace ferry::protocol::placement
