// One member of the tree, which hears anything from any node, amid its own events.
#include <csignal>

#include "fuzz/input.h"
#include "protocol/tree/member.h"

void ferry::fuzz::run(Input& input) {
  using namespace protocol::tree;
  const protocol::JobSpec spec = small_job();
  const auto anyone = [&] {
    const NodeId node = input.below(spec.node_count() + 1);
    return node < spec.node_count() ? node : launcher_node;
  };
  const NodeId self = anyone();
  const bool is_agent = self != launcher_node;
  const auto sample = [] { return Record{.report = {.ranks = {{.rank = 2}}}}; };
  Instant now;
  Member member(spec, {self, 1}, is_agent ? sample : Member::Sampler(), now);
  member.tick(now);
  while (!input.empty()) {
    input.choose([&] { member.receive(anyone(), input.draw<Message>(), now); },
                 [&] { member.tick(now += input.pause()); }, [&] { member.trouble(anyone(), now); },
                 [&] { member.ask(input.draw<Question::Subject>(), now); },
                 [&] { is_agent ? member.retire(now) : member.signal(SIGUSR1, now); },
                 [&] { is_agent ? member.rejoin(now) : member.agent_died(input.below(5), now); },
                 [&] {
                   member.hear_of(anyone(), static_cast<Finding>(input.below(4)),
                                  input.draw<std::optional<Ending>>(), now);
                 },
                 [&] { is_agent ? (void)member.guess_overview() : void(); });
    for (const Action& action : member.take_actions()) {
      if (const auto* absent = std::get_if<Absent>(&action))
        FERRY_CHECK(absent->node < spec.node_count());
    }
  }
}
