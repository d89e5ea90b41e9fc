#include "cli/step_poll.h"

#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/log.h"
#include "base/refusal.h"
#include "base/timeouts/commands.h"
#include "scheduler/allocation.h"
#include "scheduler/left_over_step.h"

namespace ferry::cli {
namespace {

// A host that is cut off from the nodes may be cut off from the controller too.
bool may_have_agents(const Result<scheduler::Steps>& steps, const protocol::JobSpec& spec) {
  return steps ? steps->has(spec.agents.step_name) : !scheduler::lacks_commands(steps.error());
}

// Each check may use up one of the allocation's steps, so they get rarer.
Instant time_of_next_check(Instant in_touch_at) {
  return Clock::now() + (Clock::now() - in_touch_at) / 4;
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
    question_.reset();
    return console_.keep_waiting(true);
  }
  if (question_) return;
  question_ = scheduler::steps_of(spec_.agents.allocation)(
      loop_, [this](const auto& steps) { hear(steps); });
}

void StepPoll::hear(const Result<scheduler::Steps>& steps) {
  const bool is_listed = !is_left_over_ && may_have_agents(steps, spec_);
  if (steps && is_listed && !console_.is_attached() && Clock::now() >= next_check_) check_listing();
  // A list that is in doubt counts once every node has said that it has no agent.
  const bool waits =
      is_listed || (steps && steps->is_in_doubt && !has_found_none_ && !console_.knows_the_end());
  console_.keep_waiting(waits);
  if (waits && Clock::now() > in_touch_at_ + spec_.node_timeout &&
      !std::exchange(has_warned_, true))
    say("the job's ranks are out of reach; waiting for as long as Slurm may still run them");
  if (!is_listed && !search_ && !has_found_none_ && !console_.knows_the_end()) look_for_agents();
  question_.reset();
}

void StepPoll::check_listing() {
  next_check_ = never;
  checker_.run(std::bind_front(scheduler::is_step_left_over, console_.spec()),
               [this](const Result<bool>& is_left_over) {
                 next_check_ = time_of_next_check(in_touch_at_);
                 if (!is_left_over.value_or(false) || console_.is_attached()) return;
                 is_left_over_ = has_found_none_ = true;
                 console_.keep_waiting(false);
                 for (const NodeId node : contact_.all_nodes()) console_.agent_died(node);
               });
}

// The job may go on in other allocations, so each node must say that it has no agent.
void StepPoll::look_for_agents() {
  contact_.nodes = spec_.nodes;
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
  const bool is_inside = scheduler::own_allocation() == spec.agents.allocation;
  if (spec.agents.launcher != protocol::Launcher::slurm || !is_inside) return;
  std::signal(SIGPIPE, SIG_IGN);
  say("this command stays until the job is over, since its exit could end the allocation");
  Contact contact{spec.name, credentials, spec.nodes};
  net::Loop loop;
  const auto reach = [&](auto done) { return reach_any_agent(loop, contact, done); };
  Instant in_touch_at = Clock::now();
  Instant next_check;
  const auto is_left_over = [&] {
    if (access(agent::contact_path(spec.id).c_str(), F_OK) != 0 && errno == ENOENT)
      return scheduler::has_rebooted_node(spec).value_or(false);
    if (Clock::now() < next_check) return false;
    next_check = time_of_next_check(in_touch_at);
    contact.learn_from_file();
    protocol::JobSpec current = spec;
    current.nodes = contact.nodes;
    return scheduler::is_step_left_over(current).value_or(false);
  };
  const auto may_run = [&] {
    const Result<Reached> reached = await<Reached>(loop, reach);
    if (reached) in_touch_at = Clock::now();
    if (reached) return true;
    const auto steps = scheduler::ask(scheduler::steps_of(spec.agents.allocation));
    if (steps && steps->is_in_doubt) return !failed_as(reached, ErrorKind::job_not_running);
    return may_have_agents(steps, spec) && !is_left_over();
  };
  while (may_run()) std::this_thread::sleep_for(timeouts::slurm_step_poll_interval);
}

}  // namespace ferry::cli
