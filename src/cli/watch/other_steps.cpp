#include "cli/watch/other_steps.h"

#include <algorithm>

#include "agent/contact.h"
#include "agent/request.h"
#include "agent/run_program.h"
#include "base/timeouts/job.h"

namespace ferry::cli {
namespace {

// Another key means that another job's agent has the port now.
bool has_left(const Result<agent::Response>& answer) {
  if (!answer) {
    return answer.error().error_number == ECONNREFUSED || answer.error().error_number == EACCES;
  }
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
  calls_.push_back(agent::run_program(loop, slurm::steps_arguments(spec.agents.allocation),
                                      [this](const Result<std::string>& output) {
                                        if (!output)
                                          return std::exchange(
                                              done_, nullptr)(tl::unexpected(output.error()));
                                        examine(slurm::parse_steps(*output));
                                      }));
}

// Only of another ferry job can it be known that it has left a node: its agent there is gone.
void OtherSteps::examine(const std::vector<slurm::Step>& steps) {
  const std::vector<agent::Contact> jobs = agent::read_contacts();
  for (const slurm::Step& step : steps) {
    const auto job = std::ranges::find(jobs, step.name, [](const agent::Contact& contact) {
      return slurm::step_name_of(contact.credentials.job);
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
