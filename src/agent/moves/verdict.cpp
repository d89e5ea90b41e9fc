// Whether a drained node's machine may lose power. Only the machine itself knows what else runs
// there, under whatever name.
#include <unistd.h>

#include <algorithm>
#include <ranges>

#include "agent/moves/moves.h"
#include "net/loopback.h"

namespace ferry::agent {
namespace {

// Another user could make a duty up, and so fail every drain.
Result<std::string> find_duty_of_own_user(const std::vector<std::string>& ignored) {
  for (const FoundDuty& duty : FERRY_TRY(find_host_duties(ignored))) {
    if (duty.user == getuid()) return duty.reason;
  }
  return "";
}

bool stands_in_for_a_machine(const Context& context) {
  if (net::is_loopback_ip(context.spec.nodes[context.self].address.ip_at_launch)) return true;
  return std::ranges::all_of(
      std::views::iota(NodeId{0}, context.spec.node_count()),
      [&](NodeId node) { return context.spec.share_a_host(node, context.self); });
}

}  // namespace

void Moves::execute(Caller caller, const move::VerdictOrder& order) {
  const auto conclude = [=, this](const Result<std::string>& duty) {
    if (order.holder && (!is_drained() || !holds_.has(*order.holder)))
      return answer(caller, move::Completion{move::was_reopened});
    answer(caller,
           duty ? move::Completion{.duty_of_host = *duty} : move::Completion{duty.error().message});
  };
  if (stands_in_for_a_machine(move_context_.context)) return conclude("");
  duty_search_.run(std::bind_front(find_duty_of_own_user, order.ignored_duties), conclude);
}

}  // namespace ferry::agent
