#include "cli/launch/launchers.h"

#include <sys/utsname.h>

#include <algorithm>

#include "agent/contact.h"
#include "base/installation.h"
#include "base/text.h"
#include "cli/launch/shell_words.h"
#include "net/socket.h"
#include "protocol/release.h"
#include "scheduler/cluster.h"
#include "scheduler/members.h"
#include "scheduler/steps.h"

namespace ferry::cli {
namespace {

// The agent enters the prefix by itself, and leaves a helper outside; see outside_helper.h. A node
// need not be able to run ferry there. Stand-in nodes have no files of their own.
std::vector<std::string> entry_of(const AgentOptions& agents) {
  if (agents.prefix.empty() || agents.launcher == protocol::Launcher::stand_in)
    return agents.prefix;
  std::string prefix = "env";
  for (const std::string& word : agents.prefix) prefix += " " + quoted_for_shell(word);
  return {"sh", "-c",
          fmt::format(R"(under={}; "$0" --version >/dev/null 2>&1 && )"
                      R"(exec "$0" "$@" --under="$under"; )"
                      R"(shift; eval "exec $under"' "$0" agent --outside=none "$@"')",
                      quoted_for_shell(prefix))};
}

}  // namespace

bool is_loopback(std::string_view host) {
  return host == "localhost" || host == "127.0.0.1";
}

// A site's wrapper, as site-ssh, counts too, and so does a command such as `sshpass -e ssh`.
bool is_ssh(std::string_view remote_shell) {
  return std::ranges::any_of(split(remote_shell, " "), [](std::string_view word) {
    return word.substr(word.rfind('/') + 1).find("ssh") != word.npos;
  });
}

// The agent goes into the background and ssh ends, so a running job hangs on no ssh connection.
std::vector<std::string> ssh_arguments(const std::string& user, const std::string& host,
                                       const AgentOptions& agents,
                                       std::span<const std::string> agent) {
  std::vector<std::string> arguments;
  for (const std::string_view word : split(agents.ssh, " ")) arguments.emplace_back(word);
  // These come after the user's options, because ssh uses the first value that it is given.
  if (is_ssh(agents.ssh))
    arguments.insert(arguments.end(), {"-xT", "-oBatchMode=yes", "-oConnectTimeout=20"});
  arguments.push_back(user.empty() ? host : user + "@" + host);
  std::string remote = fmt::format("exec env {}=1", protocol::after_login_variable);
  if (std::getenv("FERRY_HOME") != nullptr) {
    remote += " FERRY_HOME=" + quoted_for_shell(agent::ferry_home());
  }
  if (const char* level = std::getenv("FERRY_LOG"))
    remote += " FERRY_LOG=" + quoted_for_shell(level);
  for (const std::string& word : agent) remote += " " + quoted_for_shell(word);
  arguments.push_back(remote + " --background");
  return arguments;
}

std::string own_host_name() {
  utsname names{};
  uname(&names);
  return names.nodename;
}

std::vector<std::string> agent_arguments(const protocol::Address& listen, std::string_view name,
                                         const AgentOptions& agents) {
  std::vector<std::string> arguments = entry_of(agents);
  arguments.insert(arguments.end(), {own_executable(), "agent", "--listen", net::to_string(listen),
                                     "--ask-key", "--one-job"});
  arguments.push_back("--release=" + protocol::release_name());
  if (!name.empty()) arguments.insert(arguments.end(), {"--name", std::string(name)});
  if (!agents.log_directory.empty()) arguments.push_back("--log-dir=" + agents.log_directory);
  return arguments;
}

std::vector<std::string> watch_arguments(JobId job) {
  return {own_executable(), "watch", "--job", agent::format_job_id(job)};
}

std::vector<Host> stand_in_hosts(std::uint32_t count) {
  std::vector<Host> hosts;
  hosts.reserve(count);
  for (NodeId node = 0; node < count; ++node) {
    hosts.push_back({.name = fmt::format("local{}", node), .address = {"127.0.0.1"}});
  }
  return hosts;
}

std::vector<AgentCommand> stand_in_commands(std::span<const Host> hosts,
                                            const AgentOptions& agents) {
  std::vector<AgentCommand> commands;
  for (NodeId node = 0; node < hosts.size(); ++node) {
    const Host& host = hosts[node];
    commands.push_back({AgentCommand::Kind::agent,
                        agent_arguments({host.address.host}, host.name, agents),
                        {node}});
  }
  return commands;
}

// With or without the domain. The same name in another domain is another host.
bool is_own_name(const std::string& name) {
  return (own_host_name() + ".").starts_with(name + ".");
}

std::vector<AgentCommand> ssh_commands(std::span<Host> hosts, const AgentOptions& agents) {
  const bool all_loopback =
      std::ranges::all_of(hosts, [](const Host& host) { return is_loopback(host.address.host); });
  std::vector<AgentCommand> commands;
  for (NodeId node = 0; node < hosts.size(); ++node) {
    Host& host = hosts[node];
    // To the other nodes, "localhost" would mean themselves.
    if (is_loopback(host.address.host) && !all_loopback) host.address.host = own_host_name();
    if (all_loopback || is_own_name(host.address.host)) {
      const char* listen_host = all_loopback ? "127.0.0.1" : "0.0.0.0";
      commands.push_back(
          {AgentCommand::Kind::agent, agent_arguments({listen_host}, host.name, agents), {node}});
    } else {
      const auto agent = agent_arguments({"0.0.0.0"}, host.name, agents);
      commands.push_back({AgentCommand::Kind::messenger,
                          ssh_arguments(host.user, host.address.host, agents, agent),
                          {node}});
    }
  }
  return commands;
}

// A node's name need not resolve, so it serves as the address only if the scheduler does not
// answer.
std::vector<AgentCommand> step_commands(std::span<Host> hosts, const AgentOptions& agents) {
  std::vector<std::string> names;
  for (const Host& host : hosts) names.push_back(host.name);
  const auto addresses = scheduler::ask_for_launch(scheduler::addresses_of(names));
  std::map<std::optional<std::size_t>, std::vector<NodeId>> nodes_by_component;
  for (NodeId node = 0; node < hosts.size(); ++node) {
    Host& host = hosts[node];
    if (addresses && addresses->contains(host.name)) host.address.host = addresses->at(host.name);
    nodes_by_component[scheduler::component_of(host.name, agents)].push_back(node);
  }
  std::vector<AgentCommand> commands;
  for (const auto& [component, nodes] : nodes_by_component) {
    names.clear();
    for (const NodeId node : nodes) names.push_back(hosts[node].name);
    auto [arguments, secret] =
        scheduler::step_command(names, agents, agent_arguments({"0.0.0.0"}, "", agents));
    commands.push_back({AgentCommand::Kind::supervisor, std::move(arguments), nodes, secret});
  }
  return commands;
}

std::string step_name_of(JobId job) {
  return "ferry-" + agent::format_job_id(job);
}

}  // namespace ferry::cli
