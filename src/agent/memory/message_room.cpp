#include "agent/memory/message_room.h"

#include "agent/memory/memory.h"
#include "agent/memory/node_memory.h"
#include "base/timeouts/rank.h"

namespace ferry::agent {

MessageRoom::MessageRoom(const Context& context, const Ranks& ranks, Tree& tree)
    : ranks_(ranks), tree_(tree), available_bytes_(memory_gauge(context)) {}

// All the node's ranks may ask at once, and each may still be getting what it was last allowed.
std::uint64_t MessageRoom::bytes_for(Rank rank) {
  constexpr std::uint64_t reserve_bytes = 64 * mebibyte;  // for the agent, and for a drain
  if (Clock::now() >= measured_at_ + timeouts::relief_interval / 2) {
    measured_at_ = Clock::now();
    const std::size_t shares = 2 * std::max<std::size_t>(ranks_.reports().size(), 1);
    share_bytes_ = less(available_bytes_(), reserve_bytes) / shares;
  }
  if (share_bytes_ < mebibyte && !std::exchange(has_told_, true)) {
    tree_.record(
        Note{Note::Kind::flooded,
             fmt::format("the senders of rank {} wait until it receives their messages or "
                         "memory is freed; if the job stands still, drain the node to a larger one",
                         rank),
             true});
  }
  return share_bytes_;
}

}  // namespace ferry::agent
