#include "agent/daemon/offering.h"

#include <algorithm>

#include "base/timeouts/job.h"
#include "net/callee_state.h"

namespace ferry::agent {
namespace {

constexpr std::uint32_t fan_out = 16;

// The timeout grows with each level below. So the parent of a silent node times out first, and the
// error names that node.
Duration timeout_for(protocol::NodeRange nodes) {
  return timeouts::offer_answer +
         levels_below(nodes) * (timeouts::busy_agent + timeouts::offer_margin_per_level);
}

std::string advice_for(const Error& error) {
  if (error.kind == ErrorKind::wrong_key)
    return "; give ferry run and every agent the same --key file";
  if (net::is_refusal(error)) return "; no ferry agent listens there";
  return "";
}

}  // namespace

std::vector<protocol::NodeRange> branches_of(protocol::NodeRange nodes) {
  std::vector<protocol::NodeRange> branches;
  const std::uint32_t share = (nodes.end - nodes.first + fan_out - 1) / fan_out;
  for (NodeId first = nodes.first; first < nodes.end; first += share)
    branches.push_back({first, std::min(first + share, nodes.end)});
  return branches;
}

int levels_below(protocol::NodeRange branch) {
  int levels = 0;
  for (std::uint32_t below = branch.end - branch.first - 1; below > 0; below /= fan_out) ++levels;
  return levels;
}

Offering::Offering(net::Loop& loop, const protocol::JobSpec& spec, const net::Key& root_key,
                   protocol::NodeRange nodes, std::function<void(Result<>)> done)
    : loop_(loop),
      spec_(spec),
      credentials_{spec.id, root_key.for_job(spec.id)},
      permit_(root_key.permit_for(spec.id)),
      done_(std::move(done)),
      timeout_at_(Clock::now() + timeouts::busy_agent),
      first_check_(loop) {
  for (const protocol::NodeRange part : branches_of(nodes))
    offer(branches_.emplace_back(loop, part));
  first_check_.after(0s, [this] { finish_if_all_accepted(); });
}

void Offering::start() {
  for (const Branch& branch : branches_) {
    if (!branch.accepted) continue;
    branch.accepted->send(net::Topic::launch, protocol::LaunchRequest(protocol::Start{}));
  }
}

void Offering::offer(Branch& branch) {
  branch.answer_due = Clock::now() + timeout_for(branch.nodes);
  branch.asking = request(
      loop_, spec_.nodes[branch.nodes.first].address, credentials_,
      protocol::Offer{FERRY_VERSION, spec_, branch.nodes, permit_}, timeout_for(branch.nodes),
      [this, &branch](Result<Response> answer) { hear(branch, std::move(answer)); },
      branch.packets);
}

void Offering::hear(Branch& branch, Result<Response> answer) {
  // A path that loses large packets carries the handshake, and TCP then gives up on the offer.
  const bool has_stalled =
      !answer && answer.error().error_number == ETIMEDOUT && Clock::now() < branch.answer_due;
  if (has_stalled && std::exchange(branch.packets, net::Packets::small) == net::Packets::usual)
    return offer(branch);
  if (!answer) {
    return finish(fail("cannot use node {}: {}{}", spec_.nodes[branch.nodes.first].name,
                       answer.error().message, advice_for(answer.error())));
  }
  if (const auto* declined = std::get_if<protocol::Declined>(&answer->reply)) {
    if (!declined->free_soon || Clock::now() > timeout_at_) {
      return finish(fail("{}", declined->reason));
    }
    return branch.retry.after(timeouts::offer_retry, [this, &branch] { offer(branch); });
  }
  branch.accepted = answer->connection;
  finish_if_all_accepted();
}

void Offering::finish_if_all_accepted() {
  const auto accepted = [](const Branch& branch) { return branch.accepted != nullptr; };
  if (std::ranges::all_of(branches_, accepted)) finish({});
}

void Offering::finish(Result<> outcome) {
  first_check_.cancel();
  if (!outcome) branches_.clear();
  std::exchange(done_, nullptr)(std::move(outcome));
}

}  // namespace ferry::agent
