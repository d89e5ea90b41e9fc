#include "cli/moves/local_agents.h"

#include <set>

#include "agent/process_marks.h"
#include "base/text.h"

namespace ferry::cli {
namespace {

Result<std::vector<LocalAgent>> search_processes(std::string_view prefix) {
  std::vector<LocalAgent> agents;
  // A child has its parent's socket until it executes a program.
  std::set<agent::DrainSocketAddress> seen;
  for (const agent::ProcessMark& mark : FERRY_TRY(agent::find_process_marks(prefix))) {
    const auto address = agent::DrainSocketAddress::from_mark(mark.name);
    if (address && seen.insert(*address).second) agents.push_back({mark.pid, mark.user, *address});
  }
  return agents;
}

// May miss some: the kernel lists sockets by position, which shifts when others close.
std::set<std::string> listed_drain_sockets() {
  const std::string table = read_file("/proc/net/unix").value_or("");
  const std::string prefix = fmt::format("@{}", agent::drain_socket_prefix);
  std::set<std::string> names;
  for (const std::string_view word : split(table, " \n")) {
    if (word.starts_with(prefix)) names.emplace(word.substr(1));
  }
  return names;
}

}  // namespace

std::vector<LocalAgent> find_standing_agents() {
  return search_processes(agent::standing_socket_prefix).value_or(std::vector<LocalAgent>());
}

// Only a socket that is listed before and after the search must have had a process throughout.
Result<LocalAgents> find_local_agents() {
  std::set<std::string> unexplained = listed_drain_sockets();
  LocalAgents agents{FERRY_TRY(search_processes(agent::drain_socket_prefix))};
  for (const LocalAgent& agent : agents.found) unexplained.erase(agent.drain_socket.name);
  if (unexplained.empty()) return agents;
  for (const std::string& name : listed_drain_sockets())
    agents.unreachable += unexplained.count(name);
  return agents;
}

}  // namespace ferry::cli
