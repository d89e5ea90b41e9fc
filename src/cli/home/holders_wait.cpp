#include "cli/home/holders_wait.h"

#include <list>
#include <set>

#include "agent/home/line.h"

namespace ferry::cli {

// An agent that has such a store stays until the launcher has asked it. So one that cannot be
// reached has nothing left to say.
bool await_holders(const agent::Contact& holders, Instant limit) {
  using namespace protocol::home;
  net::Loop loop;
  std::set<std::string> awaited;
  bool are_at_home = true;
  const auto note_answer = [&](const std::string& name) {
    awaited.erase(name);
    if (awaited.empty()) loop.stop();
  };
  std::list<agent::home::Line> lines;
  std::vector<net::Pending> calls;
  for (const protocol::NodeSpec& node : holders.nodes) {
    const auto hear = [&, name = node.name](const Message& message) {
      if (const auto* answer = std::get_if<Gathered>(&message))
        are_at_home &= std::ranges::none_of(answer->outcomes, &Outcome::is_undelivered);
      note_answer(name);
    };
    const auto ask = [&, hear, name = node.name](Result<std::shared_ptr<net::Connection>> opened) {
      if (!opened) return note_answer(name);
      auto& line =
          lines.emplace_back(loop, *opened, hear, [&, name](const Error&) { note_answer(name); });
      line.send(Hello{.node = name});
      line.send(AwaitReturn{});
    };
    awaited.insert(node.name);
    calls.push_back(agent::home::dial_line(loop, node.address, holders.credentials, ask));
  }
  net::Timer deadline(loop);
  deadline.at(limit, [&] { loop.stop(); });
  if (!awaited.empty()) loop.run();
  return awaited.empty() && are_at_home;
}

}  // namespace ferry::cli
