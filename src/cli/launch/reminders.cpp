#include "cli/launch/reminders.h"

#include "agent/request.h"
#include "base/timeouts/job.h"

namespace ferry::cli {
namespace {

constexpr Duration period = timeouts::offer_wait / 4;
constexpr std::size_t reminders_at_once_max = 64;

}  // namespace

Reminders::Reminders(net::Loop& loop, const std::vector<protocol::NodeSpec>& nodes,
                     const net::Credentials& credentials)
    : loop_(loop),
      nodes_(nodes),
      credentials_(credentials),
      next_node_(nodes.size()),
      round_(loop) {
  round_.every(period, [this] {
    if (next_node_ == nodes_.size()) next_node_ = 0;
    remind_more();
  });
}

void Reminders::remind_more() {
  for (; next_node_ < nodes_.size() && calls_.size() < reminders_at_once_max; ++next_node_) {
    const protocol::Address& address = nodes_[next_node_].address;
    if (address.port == 0 || calls_.contains(next_node_)) continue;
    calls_[next_node_] = agent::request(loop_, address, credentials_, protocol::Stay{}, period,
                                        [this, node = next_node_](const Result<agent::Response>&) {
                                          calls_.erase(node);
                                          remind_more();
                                        });
  }
}

}  // namespace ferry::cli
