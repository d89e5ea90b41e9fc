// Gives one order to every agent on this host, and collects the answers. Any user can pose as an
// agent, so nothing here trusts another user's answer or waits for it without a limit.
#pragma once

#include "cli/host/local_agents.h"

namespace ferry::cli {

struct HostAnswers {
  std::vector<std::pair<LocalAgent, Bytes>> packets;
  std::vector<std::string> failures;
};

// Waits until `limit` for the agents of root and of this user, and until `strangers_limit` for
// others.
HostAnswers give_to_local_agents(const agent::HostOrder& order, Instant limit,
                                 Instant strangers_limit);

bool is_trusted(const LocalAgent& agent);
std::string describe(const LocalAgent& agent, const Error& error);

// Text from another user must not reach a terminal as escape codes, or a log as separate lines.
std::string escaped(std::string_view text);

// Such as "user 1000, job ocean: n1".
std::string name_in_job(const LocalAgent& agent, std::string_view job, std::string_view node);

}  // namespace ferry::cli
