// Starts a new agent for a node of a running job. It listens at the node's old address, asks for
// the job's key, and waits there for the root's offer.
#pragma once

#include "cli/launch/agent_start.h"
#include "net/socket.h"

namespace ferry::cli {

// The arguments of such an agent, for the node's own host.
std::vector<std::string> rejoin_arguments(const protocol::JobSpec& spec, NodeId node);

// The command that starts it from this host, in the way of the job's launch. With `unless_boot` the
// agent starts only if the node has rebooted since it reported that number, or with `was_open` also
// if it has not. After a reboot it then heeds `ferry drain --here`.
AgentCommand restart_command(const protocol::JobSpec& spec, NodeId node,
                             std::optional<std::uint64_t> unless_boot = {}, bool was_open = false);

// For a machine that the job does not know yet: tells the job of the agent that answers at this
// address. It may block.
using Introduce = std::function<Result<>(const protocol::Address&)>;

// Runs a command that ends once its agent runs, or whose process is the agent itself. `done` is
// called when the agent serves the job, with the pid of an agent that is this process's child.
[[nodiscard]] net::Pending restart_agent(net::Loop& loop, const protocol::JobSpec& spec,
                                         const net::Credentials& credentials, AgentCommand command,
                                         std::function<void(Result<pid_t>)> done,
                                         Introduce introduce = {});

}  // namespace ferry::cli
