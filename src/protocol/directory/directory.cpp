#include "protocol/directory/directory.h"

#include "base/timeouts/network.h"
#include "protocol/directory/holders.h"

namespace ferry::protocol::directory {
namespace {

constexpr std::size_t waiting_lookups_max = 4096;

// A lookup may cost a handshake with each holder. When all calls are slow, as in the launch of a
// large job, those handshakes would slow them further. So the root takes the lookups beyond these.
constexpr int lookups_at_once_max = 8;

// A node that is cut off fails to reach every holder. This limit keeps it from trying all nodes.
constexpr std::size_t holders_told_max = 4 * holders_per_rank;

bool take_turn(std::map<Rank, Instant>& asked_at, Rank rank, Duration spacing, Instant now) {
  const auto [last, first_time] = asked_at.try_emplace(rank, now);
  if (!first_time && now - last->second < spacing) return false;
  last->second = now;
  return true;
}

}  // namespace

std::uint32_t Directory::publish(Rank rank, Instant now) {
  std::set<NodeId>& told = told_[rank];
  std::uint32_t messages = 0;
  for (const NodeId holder : holders_of(locations_.first_node_of(rank), node_count_,
                                        [&](NodeId node) { return usable(node, now); })) {
    if (told.size() == holders_told_max || !told.insert(holder).second) continue;
    actions_.emplace_back(Send{holder, Publish{{rank, locations_.of(rank)}}});
    ++messages;
  }
  return messages;
}

void Directory::ask_holders(Rank rank, Duration spacing, Instant now) {
  if (!take_turn(holders_asked_at_, rank, spacing, now)) return;
  if (budget_full_at_ > now + (lookups_at_once_max - 1) * timeouts::holder_lookup_interval)
    return ask_root(rank, spacing, now);
  budget_full_at_ = std::max(budget_full_at_, now) + timeouts::holder_lookup_interval;
  const Location known = locations_.of(rank);
  const auto worth_asking = [&](NodeId node) { return node != known.node && usable(node, now); };
  for (const NodeId holder :
       holders_of(locations_.first_node_of(rank), node_count_, worth_asking)) {
    actions_.emplace_back(Send{holder, Lookup{rank, known.epoch}});
  }
}

void Directory::ask_root(Rank rank, Duration spacing, Instant now) {
  if (take_turn(root_asked_at_, rank, spacing, now)) actions_.emplace_back(AskRoot{rank});
}

void Directory::on_publish(NodeId from) {
  if (retired_) {
    actions_.emplace_back(Send{from, Retired{}});
  } else {
    publishers_.insert(from);
  }
}

void Directory::on_lookup(NodeId from, const Lookup& lookup, Instant now) {
  const Location known = locations_.of(lookup.rank);
  if (known.epoch > lookup.known_epoch) {
    actions_.emplace_back(Send{from, Found{{lookup.rank, known}}});
  } else if (retired_) {
    actions_.emplace_back(Send{from, Retired{}});
  } else {
    keep_waiting(from, lookup.rank, now);
  }
}

// Two ranks that move at the same time look each other up before their Publish messages arrive. So
// a lookup without an answer is remembered.
void Directory::keep_waiting(NodeId asker, Rank rank, Instant now) {
  if (waiting_until_.size() == waiting_lookups_max) {
    std::erase_if(waiting_until_, [now](const auto& entry) { return entry.second <= now; });
  }
  if (waiting_until_.size() == waiting_lookups_max) return;
  waiting_until_[{rank, asker}] = now + timeouts::lookup_remembered;
}

void Directory::on_news(Rank rank, Instant now) {
  const Location location = locations_.of(rank);
  avoided_until_.erase(location.node);  // it has taken a rank, so it is in service
  holders_asked_at_.erase(rank);
  root_asked_at_.erase(rank);
  auto waiting = waiting_until_.lower_bound({rank, 0});
  while (waiting != waiting_until_.end() && waiting->first.first == rank) {
    const NodeId asker = waiting->first.second;
    if (now < waiting->second) actions_.emplace_back(Send{asker, Found{{rank, location}}});
    waiting = waiting_until_.erase(waiting);
  }
}

void Directory::on_trouble(NodeId node, Instant now) {
  avoid(node, now + timeouts::failed_node_avoided, now);
}

void Directory::on_retired(NodeId node, Instant now) {
  avoid(node, never, now);
}

void Directory::avoid(NodeId node, Instant until, Instant now) {
  avoided_until_[node] = std::max(avoided_until_[node], until);
  for (const auto& [rank, told] : told_) {
    if (told.contains(node)) publish(rank, now);
  }
}

bool Directory::usable(NodeId node, Instant now) const {
  if (locations_.is_vacant(node)) return false;
  const auto avoided = avoided_until_.find(node);
  return avoided == avoided_until_.end() || avoided->second <= now;
}

// The shard is not copied. Instead, the agents that host the ranks publish them to other holders.
void Directory::retire() {
  retired_ = true;
  for (const NodeId publisher : publishers_) actions_.emplace_back(Send{publisher, Retired{}});
  publishers_.clear();
  waiting_until_.clear();
}

}  // namespace ferry::protocol::directory
