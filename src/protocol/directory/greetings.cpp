#include "protocol/directory/greetings.h"

namespace ferry::protocol::directory {

bool Greetings::keep(Rank caller, const Dial& dial) {
  if (!waiting_.contains(caller) || !waiting_.contains(dial.peer)) return false;
  waiting_[dial.peer][caller] = dial.greeting;
  return true;
}

std::optional<Greeting> Greetings::take(Rank caller, Rank peer) {
  const auto callers = waiting_.find(peer);
  if (callers == waiting_.end()) return std::nullopt;
  const auto entry = callers->second.extract(caller);
  return entry ? std::optional(entry.mapped()) : std::nullopt;
}

Greetings::ByCaller Greetings::end(Rank rank) {
  const auto entry = waiting_.extract(rank);
  return entry ? std::move(entry.mapped()) : ByCaller();
}

void Greetings::drop_those_of(Rank caller) {
  for (auto& [peer, callers] : waiting_) callers.erase(caller);
}

}  // namespace ferry::protocol::directory
