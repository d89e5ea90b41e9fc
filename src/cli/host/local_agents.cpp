#include "cli/host/local_agents.h"

#include <set>

#include "agent/process_marks.h"
#include "net/unix_socket_owner.h"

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

std::set<std::string> listed_drain_sockets() {
  std::set<std::string> names;
  for (const auto& [inode, name] : net::list_abstract_sockets(agent::drain_socket_prefix))
    names.insert(name);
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
