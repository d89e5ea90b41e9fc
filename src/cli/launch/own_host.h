// Which of a job's nodes are the host that this command runs on.
#pragma once

#include <span>

#include "agent/host_duty.h"
#include "net/loopback.h"
#include "protocol/job_spec.h"

namespace ferry::cli {

using net::is_loopback_ip;

// Empty if all are, because they then only stand in for machines.
std::vector<NodeId> nodes_on_this_host(std::span<const protocol::NodeSpec> nodes);

// Once the nodes' addresses are known.
// The only node whose address is one of this host's, unless it is to be entered as another user.
std::optional<NodeId> node_at_own_address(std::span<const protocol::NodeSpec> nodes);

void mark_launchers_host(std::span<protocol::NodeSpec> nodes);

// For the drains of other jobs. Call it once the contact file is there.
[[nodiscard]] agent::HostDuty note_launchers_host(const protocol::JobSpec& spec);
std::string describe_launchers_need(const std::string& job);
bool was_launched_at(JobId job, const std::string& ip);
bool was_launched_here(JobId job);

void warn_of_launchers_host(const protocol::JobSpec& spec);

}  // namespace ferry::cli
