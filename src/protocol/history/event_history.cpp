#include "protocol/history/event_history.h"

#include <algorithm>

#include "base/overloaded.h"

namespace ferry::protocol::history {
namespace {

// Incarnations are random, so this is as good as a hash.
std::uint64_t digest_of(const Marks& marks) {
  std::uint64_t digest = 0;
  for (const Mark& mark : marks) digest += (mark.origin | 1) * mark.latest;
  return digest;
}

std::uint64_t latest_of(const Marks& marks, Incarnation origin) {
  const auto mark = std::ranges::lower_bound(marks, origin, {}, &Mark::origin);
  return mark != marks.end() && mark->origin == origin ? mark->latest : 0;
}

void shorten(std::string& text) {
  text.resize(std::min(text.size(), EventHistory::text_bytes_max));
}

}  // namespace

void EventHistory::record(Event event) {
  std::visit(Overloaded{[](Note& note) { shorten(note.text); },
                        [](move::Outcome& move) {
                          shorten(move.reason);
                          shorten(move.cause);
                        }},
             event.content);
  event.serial = mark_of(event.origin).latest + 1;
  keep(std::move(event));
}

Gossip EventHistory::tell(const PeerVersions& neighbour) const {
  Gossip gossip{.digest = digest_of(marks_)};
  if (neighbour && digest_of(*neighbour) == gossip.digest) return gossip;
  gossip.marks = marks_;
  if (!neighbour) return gossip;
  std::ranges::copy_if(events_, std::back_inserter(gossip.events), [&](const Event& event) {
    return event.serial > latest_of(*neighbour, event.origin);
  });
  return gossip;
}

std::vector<Event> EventHistory::hear(const Gossip& gossip, PeerVersions& neighbour) {
  if (gossip.marks) {
    for (const Mark& mark : *gossip.marks) skip_forgotten(mark);
  }
  std::vector<Event> news;
  for (const Event& event : gossip.events) {
    if (event.serial != latest_of(marks_, event.origin) + 1) continue;
    keep(event);
    news.push_back(event);
  }
  if (gossip.marks) {
    neighbour = gossip.marks;
  } else if (gossip.digest == digest_of(marks_)) {
    neighbour = marks_;
  } else if (neighbour && digest_of(*neighbour) == digest_of(marks_)) {
    // This makes tell() send the marks. If they differ it does so anyway, and needs the neighbour's
    // to send the new events with them.
    neighbour.reset();
  }
  return news;
}

bool EventHistory::is_ahead_of(const PeerVersions& neighbour) const {
  return std::ranges::any_of(marks_, [&](const Mark& mark) {
    return !neighbour || latest_of(*neighbour, mark.origin) < mark.latest;
  });
}

std::uint64_t EventHistory::count_forgotten() const {
  std::uint64_t count = 0;
  for (const Mark& mark : marks_) count += mark.latest;
  return count - events_.size();
}

Mark& EventHistory::mark_of(Incarnation origin) {
  const auto mark = std::ranges::lower_bound(marks_, origin, {}, &Mark::origin);
  if (mark != marks_.end() && mark->origin == origin) return *mark;
  return *marks_.insert(mark, {origin});
}

// Skips the events that the neighbour has forgotten. Waiting for them would block all later events.
void EventHistory::skip_forgotten(const Mark& theirs) {
  if (theirs.forgotten <= latest_of(marks_, theirs.origin)) return;
  mark_of(theirs.origin) = {theirs.origin, theirs.forgotten, theirs.forgotten};
}

void EventHistory::keep(Event event) {
  mark_of(event.origin).latest = event.serial;
  std::visit([this](const auto& content) { totals_.add(content); }, event.content);
  events_.push_back(std::move(event));
  if (events_.size() <= capacity_) return;
  Mark& mark = mark_of(events_.front().origin);
  mark.forgotten = std::max(mark.forgotten, events_.front().serial);
  events_.pop_front();
}

}  // namespace ferry::protocol::history
