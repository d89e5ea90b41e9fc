#include "agent/memory/message_room.h"

#include "agent/memory/memory.h"
#include "agent/memory/node_memory.h"
#include "base/timeouts/rank.h"

namespace ferry::agent {

using protocol::history::Note;

MessageRoom::MessageRoom(const Context& context, Tree& tree)
    : tree_(tree), available_bytes_(memory_gauge(context)) {}

// Each rank that asks may still be getting what it was last allowed.
std::uint64_t MessageRoom::bytes_for(Rank rank, bool stands_still) {
  constexpr std::uint64_t reserve_bytes = 64 * mebibyte;  // for the agent, and for a drain
  const Instant now = Clock::now();
  if (now >= measured_at_ + timeouts::relief_interval / 2) {
    measured_at_ = now;
    free_bytes_ = less(available_bytes_(), reserve_bytes);
    std::erase_if(asked_at_, [&](const auto& each) {
      return now > each.second + 4 * timeouts::relief_interval;
    });
  }
  asked_at_[rank] = now;
  const std::uint64_t share_bytes = free_bytes_ / (2 * asked_at_.size());
  if ((share_bytes < mebibyte || stands_still) && !std::exchange(has_told_, true)) {
    tree_.record(
        Note{Note::Kind::flooded,
             fmt::format("the senders of rank {} wait until it receives their messages or "
                         "memory is freed; if the job stands still, drain the node to a larger one",
                         rank),
             true});
  }
  return share_bytes;
}

}  // namespace ferry::agent
