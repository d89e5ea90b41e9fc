// The job's latest events. Every member of the tree keeps all of them, so any node can be lost.
//
// Events spread on the tree's heartbeats, and need no message of their own. Neighbours compare a
// digest. If it differs, they exchange the latest serial number of each origin, and then each sends
// the events that its neighbour lacks. Gossip may be lost, late or repeated.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <vector>

#include "protocol/history/totals.h"

namespace ferry::protocol::history {

struct Mark {
  Incarnation origin = 0;
  std::uint64_t forgotten = 0;  // the events kept are those after this serial number
  std::uint64_t latest = 0;
};
using Marks = std::vector<Mark>;  // sorted by origin

// Which events a neighbour has, if that is known.
using PeerVersions = std::optional<Marks>;

struct Gossip {
  std::uint64_t digest = 0;
  std::optional<Marks> marks;
  std::vector<Event> events;
};

class EventHistory {
 public:
  static constexpr std::size_t events_max = 2000;  // in a job of up to as many ranks
  static constexpr std::size_t text_bytes_max = 500;

  // An event that is forgotten before the next heartbeat never reaches the launcher's log. So there
  // is room for a move of every rank, within a limit on the agents' memory.
  EventHistory() = default;
  explicit EventHistory(std::size_t rank_count)
      : capacity_(std::clamp(rank_count, events_max, 16 * events_max)) {}

  void record(Event event);  // assigns the event's serial number

  Gossip tell(const PeerVersions& neighbour) const;

  // Returns the events that were new.
  std::vector<Event> hear(const Gossip& gossip, PeerVersions& neighbour);

  bool is_ahead_of(const PeerVersions& neighbour) const;

  const std::deque<Event>& events() const { return events_; }  // in the order of their arrival
  const Totals& totals() const { return totals_; }
  std::uint64_t count_forgotten() const;

 private:
  Mark& mark_of(Incarnation origin);
  void skip_forgotten(const Mark& theirs);
  void keep(Event event);

  std::size_t capacity_ = events_max;
  std::deque<Event> events_;  // at most capacity_; those of one origin are in order
  Marks marks_;               // forgotten <= latest, and neither falls
  Totals totals_;             // over every event that was ever in events_
};

}  // namespace ferry::protocol::history
