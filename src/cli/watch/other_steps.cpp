#include "cli/watch/other_steps.h"

#include <algorithm>

#include "agent/contact.h"
#include "agent/request.h"
#include "base/timeouts/job.h"
#include "cli/launch/ended_steps.h"
#include "cli/launch/launchers.h"
#include "net/callee_state.h"
#include "scheduler/steps.h"

namespace ferry::cli {
namespace {

bool has_left(const Result<agent::Response>& answer) {
  if (!answer) return net::judge_callee(answer.error()) != net::CalleeState::unknown;
  const auto* serving = std::get_if<protocol::Serving>(&answer->reply);
  return serving != nullptr && !serving->this_job;
}

}  // namespace

// Only of another ferry job can it be known that it has left a node: its agent there is gone.
Result<std::set<std::string>> find_nodes_in_use(const std::string& allocation,
                                                const std::set<std::string>& nodes,
                                                const std::string& own_step) {
  if (nodes.empty()) return nodes;
  const scheduler::Steps steps = FERRY_TRY(scheduler::sure_steps_of(allocation, *nodes.begin()));
  const std::vector<agent::Contact> jobs = agent::read_contacts();
  net::Loop loop;
  std::set<std::string> in_use;
  std::vector<net::Pending> calls;
  std::size_t answers = 0;
  for (const scheduler::Step& step : steps.listed) {
    if (step.name == own_step || has_step_ended(allocation, step.name)) continue;
    const auto job = std::ranges::find(jobs, step.name, [](const agent::Contact& contact) {
      return step_name_of(contact.credentials.job);
    });
    for (const std::string& name : nodes) {
      if (!step.nodes.contains(name)) continue;
      const auto node = job != jobs.end() ? job->find_node(name) : std::nullopt;
      const auto hear = [&, name](const Result<agent::Response>& answer) {
        if (!has_left(answer)) in_use.insert(name);
        if (++answers == calls.size()) loop.stop();
      };
      if (node) {
        calls.push_back(agent::request(loop, job->nodes[*node].address, job->credentials,
                                       protocol::Ping{}, timeouts::agent_dismissal, hear));
      } else {
        in_use.insert(name);
      }
    }
  }
  while (answers < calls.size()) loop.run();
  return in_use;
}

}  // namespace ferry::cli
