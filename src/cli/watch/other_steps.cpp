#include "cli/watch/other_steps.h"

#include <algorithm>

#include "agent/contact.h"
#include "agent/request.h"
#include "base/timeouts/job.h"
#include "cli/launch/ended_steps.h"
#include "cli/launch/launchers.h"
#include "net/callee_state.h"

namespace ferry::cli {
namespace {

bool has_left(const Result<agent::Response>& answer) {
  if (!answer) return net::judge_callee(answer.error()) != net::CalleeState::unknown;
  const auto* serving = std::get_if<protocol::Serving>(&answer->reply);
  return serving != nullptr && !serving->this_job;
}

}  // namespace

OtherSteps::OtherSteps(net::Loop& loop, const protocol::JobSpec& spec, Names nodes,
                       std::function<void(Result<Names>)> done)
    : loop_(loop),
      own_step_(spec.agents.step_name),
      nodes_(std::move(nodes)),
      done_(std::move(done)) {
  const auto hear = [this, id = spec.agents.allocation](const Result<scheduler::Steps>& steps) {
    if (!steps) return std::exchange(done_, nullptr)(tl::unexpected(steps.error()));
    if (steps->is_in_doubt)
      return std::exchange(
          done_, nullptr)(fail("the node that manages the allocation's steps lists none"));
    std::vector<scheduler::Step> running = steps->listed;
    std::erase_if(running, [&](const auto& step) { return has_step_ended(id, step.name); });
    examine(running);
  };
  calls_.push_back(scheduler::steps_of(spec.agents.allocation)(loop, hear));
}

// Only of another ferry job can it be known that it has left a node: its agent there is gone.
void OtherSteps::examine(const std::vector<scheduler::Step>& steps) {
  const std::vector<agent::Contact> jobs = agent::read_contacts();
  for (const scheduler::Step& step : steps) {
    const auto job = std::ranges::find(jobs, step.name, [](const agent::Contact& contact) {
      return step_name_of(contact.credentials.job);
    });
    for (const std::string& name : nodes_) {
      if (step.name == own_step_ || !step.nodes.contains(name)) continue;
      const auto node = job != jobs.end() ? job->find_node(name) : std::nullopt;
      if (!node) {
        in_use_.insert(name);
        continue;
      }
      ++unanswered_;
      calls_.push_back(agent::request(loop_, job->nodes[*node].address, job->credentials,
                                      protocol::Ping{}, timeouts::agent_dismissal,
                                      [this, name](const auto& answer) {
                                        if (!has_left(answer)) in_use_.insert(name);
                                        --unanswered_;
                                        finish_if_answered();
                                      }));
    }
  }
  finish_if_answered();
}

void OtherSteps::finish_if_answered() {
  if (unanswered_ == 0) std::exchange(done_, nullptr)(in_use_);
}

}  // namespace ferry::cli
