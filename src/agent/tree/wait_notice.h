// The words for a job's wait for silent nodes, for the launcher and the root's log.
#pragma once

#include "protocol/tree/member.h"

namespace ferry::agent {

// The nodes on which the missing ranks were last seen, as a host list.
std::string name_missing_hosts(std::span<const protocol::NodeSpec> nodes,
                               const protocol::tree::Overview& overview);

std::string describe(const protocol::tree::Waiting& waiting, const protocol::JobSpec& spec,
                     const protocol::tree::Member& member);
std::string describe(const protocol::tree::WaitOver& over);

}  // namespace ferry::agent
