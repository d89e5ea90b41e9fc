// The commands that start a job's agents. Each agent asks for its key (see key_request.h), and then
// prints one line: agent_announcement, its node's name and its port.
#pragma once

#include <span>

#include "cli/launch/hosts.h"
#include "net/key.h"

namespace ferry::cli {

constexpr std::string_view agent_announcement = "ferry-agent-listens";

struct AgentCommand {
  enum class Kind : std::uint8_t {
    agent,       // the process is the agent itself
    supervisor,  // the process lives as long as its agents, as srun does
    messenger,   // the process ends once its agent runs, as ssh does
  };
  Kind kind = Kind::agent;
  std::vector<std::string> arguments;
  std::vector<NodeId> nodes;
  net::Key secret;  // see key_request.h
};

using protocol::AgentOptions;

std::string own_host_name();
std::vector<std::string> watch_arguments(JobId job);

std::vector<Host> stand_in_hosts(std::uint32_t count);
std::vector<AgentCommand> stand_in_commands(std::span<const Host> hosts,
                                            const AgentOptions& agents);

// A step of the allocation. Also sets each host's address to the one that the scheduler has for it.
std::vector<AgentCommand> step_commands(std::span<Host> hosts, const AgentOptions& agents);
std::string step_name_of(JobId job);

std::vector<AgentCommand> ssh_commands(std::span<Host> hosts, const AgentOptions& agents);

// The command that starts an agent with these arguments on that host, in the background.
std::vector<std::string> ssh_arguments(const std::string& user, const std::string& host,
                                       const AgentOptions& agents,
                                       std::span<const std::string> agent);

// Any other remote shell is given only a host and a command.
bool is_ssh(std::string_view remote_shell);

bool is_loopback(std::string_view host);

// The arguments of `ferry agent`, which follow those of ssh or srun. Without a name, the agent uses
// the scheduler's name for its node.
std::vector<std::string> agent_arguments(const protocol::Address& listen, std::string_view name,
                                         const AgentOptions& agents);

}  // namespace ferry::cli
