#include "cli/watch/suspension_relay.h"

#include "agent/request.h"
#include "agent/run_program.h"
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
  if (squeue_) return;
  squeue_ = agent::run_program(loop_, agent::suspensions_arguments(),
                               [this](const Result<std::string>& output) {
                                 if (output && !output->empty()) tell_root(*output);
                                 squeue_.reset();
                               });
}

void SuspensionRelay::tell_root(const std::string& suspensions) {
  const auto overview = inquire(contact_);
  if (!overview || overview->root >= contact_.nodes.size() ||
      !agent::lists_suspension(suspensions, spec_, overview->nodes))
    return;
  call_ = agent::request(loop_, contact_.nodes[overview->root].address, contact_.credentials,
                         protocol::Stay{}, timeouts::agent_ping, [](const auto&) {});
}

}  // namespace ferry::cli
