#include "cli/step_poll.h"

#include <unistd.h>

#include <csignal>
#include <thread>

#include "agent/run_program.h"
#include "base/log.h"
#include "base/refusal.h"
#include "base/timeouts/commands.h"
#include "cli/slurm/query.h"
#include "cli/slurm/steps.h"

namespace ferry::cli {
namespace {

// A host that is cut off from the nodes may be cut off from the controller too.
bool may_have_agents(const Result<std::string>& steps, const protocol::JobSpec& spec) {
  if (steps) return slurm::lists_agents(*steps, spec);
  return steps.error().error_number == 0 &&
         steps.error().message.find("Invalid job id") == std::string::npos;
}

}  // namespace

StepPoll::StepPoll(net::Loop& loop, const protocol::JobSpec& spec,
                   const net::Credentials& credentials, Console& console)
    : loop_(loop),
      spec_(spec),
      contact_{spec.name, credentials, spec.nodes},
      console_(console),
      timer_(loop) {
  console.keep_waiting(true);
  timer_.every(timeouts::slurm_step_poll_interval, [this] { poll(); });
}

void StepPoll::poll() {
  if (console_.sees_every_rank()) {
    in_touch_at_ = Clock::now();
    has_warned_ = false;
    squeue_.reset();
    return console_.keep_waiting(true);
  }
  if (squeue_) return;
  squeue_ = agent::run_program(loop_, slurm::steps_arguments(spec_.agents.allocation),
                               [this](const Result<std::string>& steps) { hear(steps); });
}

void StepPoll::hear(const Result<std::string>& steps) {
  const bool waits = may_have_agents(steps, spec_);
  console_.keep_waiting(waits);
  if (waits && Clock::now() > in_touch_at_ + spec_.node_timeout &&
      !std::exchange(has_warned_, true))
    say("the job's ranks are out of reach; waiting for as long as Slurm may still run them");
  if (!waits && !search_ && !has_found_none_ && !console_.knows_the_end()) look_for_agents();
  squeue_.reset();
}

// The job may go on in other allocations, so each node must say that it has no agent.
void StepPoll::look_for_agents() {
  search_ = reach_any_agent(loop_, contact_, [this](const Result<Reached>& reached) {
    has_found_none_ = failed_as(reached, ErrorKind::job_not_running) && !console_.knows_the_end();
    if (has_found_none_) {
      say("Slurm's step with the job's agents has ended, as it does after `scancel`");
      for (const NodeId node : contact_.all_nodes()) console_.agent_died(node);
    }
    search_.reset();
  });
}

// Slurm's controller is asked only while no agent answers.
void hold_allocation(const protocol::JobSpec& spec, const net::Credentials& credentials) {
  const bool is_inside = slurm::variable("SLURM_JOB_ID") == spec.agents.allocation;
  if (spec.agents.launcher != protocol::Launcher::slurm || !is_inside) return;
  std::signal(SIGPIPE, SIG_IGN);
  say("this command stays until the job is over, since its exit could end the allocation");
  const Contact contact{spec.name, credentials, spec.nodes};
  net::Loop loop;
  const auto reach = [&](auto done) { return reach_any_agent(loop, contact, done); };
  const auto ask_slurm = [&](auto done) {
    return agent::run_program(loop, slurm::steps_arguments(spec.agents.allocation), done);
  };
  const auto is_left_over = [&] {
    return access(agent::contact_path(spec.id).c_str(), F_OK) != 0 && errno == ENOENT &&
           slurm::has_rebooted_node(spec);
  };
  while (await<Reached>(loop, reach) ||
         (may_have_agents(await<std::string>(loop, ask_slurm), spec) && !is_left_over()))
    std::this_thread::sleep_for(timeouts::slurm_step_poll_interval);
}

}  // namespace ferry::cli
