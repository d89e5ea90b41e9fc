#include "cli/moves/local_agents.h"

#include <filesystem>
#include <set>

#include "base/text.h"
#include "image/proc.h"

namespace ferry::cli {
namespace {

namespace fs = std::filesystem;

// An agent makes its drain socket when a job begins. At that time it holds few descriptors besides
// its callers' sockets.
constexpr std::size_t descriptors_searched_max = 4096;

std::optional<agent::DrainSocketAddress> drain_socket_of(int pid, std::string_view prefix) {
  std::error_code error;
  fs::directory_iterator entry(image::proc_path(pid, "fd"), error);
  for (std::size_t count = 0;
       !error && entry != fs::directory_iterator() && count < descriptors_searched_max;
       entry.increment(error), ++count) {
    const std::string target = image::read_link(entry->path()).value_or("");
    if (auto address = agent::DrainSocketAddress::from_link(target, prefix)) return address;
  }
  return std::nullopt;
}

// The owner of /proc/PID is not used, because any process can make that owner root.
std::optional<uid_t> real_user_of(int pid) {
  const Result<std::string> status = image::read_proc(pid, "status");
  if (!status) return std::nullopt;
  return image::leading_number(image::value_after(*status, "Uid"));
}

// /proc lists processes and descriptors by number, so an entry that stays is always listed.
Result<std::vector<LocalAgent>> search_processes(std::string_view prefix) {
  std::vector<LocalAgent> agents;
  // A child has its parent's socket until it executes a program.
  std::set<agent::DrainSocketAddress> seen;
  std::error_code error;
  fs::directory_iterator entry("/proc", error);
  for (; !error && entry != fs::directory_iterator(); entry.increment(error)) {
    const auto pid = parse_number<int>(entry->path().filename().native());
    const auto drain_socket = pid ? drain_socket_of(*pid, prefix) : std::nullopt;
    const auto user = drain_socket ? real_user_of(*pid) : std::nullopt;
    if (user && seen.insert(*drain_socket).second) agents.push_back({*pid, *user, *drain_socket});
  }
  if (error) return fail("cannot list /proc: {}", error.message());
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
