#include "cli/watch/suspension_relay.h"

#include "agent/request.h"
#include "agent/tree/suspension_watch.h"
#include "base/timeouts/commands.h"
#include "cli/status/inquiry.h"

namespace ferry::cli {

SuspensionRelay::SuspensionRelay(net::Loop& loop, const protocol::JobSpec& spec,
                                 const Contact& contact)
    : loop_(loop), spec_(spec), contact_(contact), timer_(loop) {
  if (spec.agents.launcher != protocol::Launcher::slurm || spec.agents.prefix.empty()) return;
  timer_.every(agent::suspension_poll_interval(spec), [this] { poll(); });
}

void SuspensionRelay::poll() {
  if (question_) return;
  question_ = scheduler::suspended_allocations()(loop_, [this](const auto& suspended) {
    if (suspended && !suspended->empty()) tell_root(*suspended);
    question_.reset();
  });
}

void SuspensionRelay::tell_root(std::span<const scheduler::Suspended> suspensions) {
  const auto overview = inquire(contact_);
  if (!overview || overview->root >= contact_.nodes.size() ||
      !scheduler::includes_job(suspensions, spec_, overview->nodes))
    return;
  call_ = agent::request(loop_, contact_.nodes[overview->root].address, contact_.credentials,
                         protocol::Stay{}, timeouts::agent_ping, [](const auto&) {});
}

}  // namespace ferry::cli
