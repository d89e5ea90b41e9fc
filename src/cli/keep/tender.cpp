#include "cli/keep/tender.h"

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <thread>

#include "base/installation.h"
#include "base/log.h"
#include "base/spawn.h"
#include "base/timeouts/rejoin.h"
#include "cli/keep/stuck_ranks.h"
#include "cli/keep/sweeper.h"
#include "cli/launch/script_notices.h"
#include "cli/rejoin/role_files.h"
#include "scheduler/allocation.h"
#include "scheduler/cluster.h"
#include "scheduler/steps.h"

namespace ferry::cli {

using scheduler::Member;
using scheduler::Roster;

namespace {

// The next round finds an allocation that has stayed.
void end_soon(const std::vector<std::string>& allocations) {
  if (const Result<> ended = scheduler::end_allocations(allocations); !ended)
    log_warning("scheduler: cannot cancel a job for a node: {}", ended.error().message);
}

}  // namespace

Result<Tender> Tender::make(std::optional<scheduler::Warning> warning) {
  protocol::JobSpec spec;
  const auto nodes = FERRY_TRY(scheduler::own_nodes(std::nullopt));
  for (const scheduler::AllocatedNode& node : nodes) spec.nodes.push_back({node.name});
  scheduler::note_terms_of_allocation(spec);
  Tender tender;
  tender.first_ = scheduler::own_allocation();
  tender.terms_ = spec.rejoin_config;
  tender.warning_ = std::move(warning);
  for (const protocol::NodeSpec& node : spec.nodes)
    tender.roles_[node.name].cpus = node.allocated_cpus;
  tender.locks_.emplace(tender.first_).mark_tender();
  return tender;
}

void Tender::forget_earlier_starts() const {
  if (const Result<> noted = add_to_role_record(first_, RoleRecord::start()); !noted)
    say("{}", noted.error().message);
}

void Tender::tend() {
  has_begun_ = true;
  for (;; std::this_thread::sleep_for(timeouts::members_poll_interval)) {
    const Result<Roster> roster = scheduler::read_roster(first_);
    if (roster && !roster->has_first && scheduler::end_allocations(roster->all_but(""))) return;
    if (roster && roster->has_first && !roster->is_ending) serve(*roster);
  }
}

std::set<std::string> Tender::find_leaving(const Roster& roster) {
  const std::set<std::string> machines = machines_of(roster);
  if (machines != asked_about_ || Clock::now() >= next_states_) {
    states_ = scheduler::ask(scheduler::states_of(std::vector(machines.begin(), machines.end())))
                  .value_or(scheduler::ByNode<scheduler::NodeState>());
    asked_about_ = machines;
    next_states_ = Clock::now() + timeouts::idle_states_interval;
  }
  std::set<std::string> leaving;
  for (const Member& member : roster.members) {
    const scheduler::NodeState& state = states_[member.node];
    if (state.is_draining || state.is_failing || state.awaits_reboot ||
        roster.is_running_out(member, Clock::now()))
      leaving.insert(member.allocation);
  }
  return leaving;
}

void Tender::serve(const Roster& roster) {
  const Result<RoleRecord> record = read_role_record(first_);
  if (!record) return;
  const std::set<std::string> leaving = find_leaving(roster);
  const std::vector<std::string> excluded = excluded_machines(roster);
  std::vector<std::string> needless = roster.doubles;
  for (auto& [name, role] : roles_) {
    reap_carrier(role);
    const protocol::borrow::RoleFiles files = record->files_of(name);
    const bool is_free = locks_->is_free(name) && role.carrier == 0;
    const RolePlan plan = plan_role(roster, name, leaving, is_free, files.holder.allocation);
    follow_holder(name, role, plan, files);
    needless.insert(needless.end(), plan.needless.begin(), plan.needless.end());
    const bool waits = plan.successor != nullptr && plan.successor->node.empty();
    if (has_begun_ && (plan.requests || waits)) need_sweeper();
    if (plan.requests && Clock::now() >= role.next_request) request(name, role, roster);
    // A node that was given back meanwhile may be the only one to come.
    if (waits && !role.excluded.empty() && role.excluded != excluded &&
        scheduler::exclude_from(*plan.successor, excluded))
      role.excluded = excluded;
    if (plan.carries) carry(name, role);
    if (plan.holder != nullptr && roster.is_running_out(*plan.holder, Clock::now()))
      warn(role, *plan.holder, plan.carries);
  }
  end_soon(needless);
}

void Tender::reap_carrier(Role& role) {
  int status = 0;
  if (role.carrier == 0 || waitpid(role.carrier, &status, WNOHANG) == 0) return;
  role.carrier = 0;
  if (status != 0) role.next_carry = Clock::now() + timeouts::borrow_retry_max / 3;
}

// It is a step, and would take a number that the script expects for its own. So it comes only once
// a request has to wait.
void Tender::need_sweeper() {
  if (std::exchange(has_sweeper_, true)) return;
  if (const Result<> started = scheduler::patiently(start_sweeper); !started)
    say("a request for a node may outlast this job: {}", started.error().message);
}

void Tender::follow_holder(const std::string& name, Role& role, const RolePlan& plan,
                           const protocol::borrow::RoleFiles& files) {
  const std::string holder = plan.holder != nullptr ? plan.holder->allocation : "";
  if (holder == role.holder) return;
  if (!role.holder.empty() && files.holder.allocation == role.holder) {
    say("Slurm's job {} for {} has ended with its local files, so a later run with ranks there "
        "will "
        "cancel this job",
        role.holder, name);
  }
  role.holder = holder;
  role.warned = Warned::not_yet;
  role.standstill = {};
  role.noticed_end = never;
}

std::vector<std::string> Tender::excluded_machines(const Roster& roster) const {
  std::set<std::string> names = machines_to_exclude(first_, roster);
  names.insert(terms_.excluded.begin(), terms_.excluded.end());
  return {names.begin(), names.end()};
}

void Tender::request(const std::string& name, Role& role, const Roster& roster,
                     std::optional<std::string> machine) {
  role.excluded = machine ? std::vector<std::string>() : excluded_machines(roster);
  const auto id = scheduler::request_member(first_, roster, name,
                                            {.machine = std::move(machine),
                                             .excluded = role.excluded,
                                             .constraint = terms_.constraint,
                                             .cpus = role.cpus,
                                             .options = terms_.sbatch_options},
                                            roles_.size());
  if (!id && role.request_delay == Duration())
    say("cannot ask Slurm for a node for {}: {}", name, id.error().message);
  role.request_delay = id ? Duration()
                          : std::clamp(2 * role.request_delay, timeouts::members_poll_interval,
                                       timeouts::borrow_retry_max);
  role.next_request = Clock::now() + role.request_delay;
}

void Tender::carry(const std::string& name, Role& role) {
  if (role.carrier != 0 || Clock::now() < role.next_carry) return;
  if (!has_begun_) return end_soon({role.holder});  // it has no files yet
  role.carrier = spawn({{own_executable(), "keep", "--carry", name, "--from", role.holder},
                        {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}})
                     .value_or(0);
}

void Tender::warn(Role& role, const Member& holder, bool has_successor) {
  role.noticed_end = std::min(role.noticed_end, Clock::now());
  if (!has_begun_) return;
  if (role.warned == Warned::with_sigterm || (!warning_ && !holder.is_preempted)) return;
  const RunsOnMachine runs = look_at_runs(holder.node);
  role.standstill.note(runs.pace, Clock::now());
  const bool is_refused =
      are_ranks_stuck(runs.live, find_refused_drain(holder.allocation),
                      role.standstill.shows_refusal(holder.ends_at - role.noticed_end));
  const EndOfHolder end{role.noticed_end, holder.ends_at, holder.is_preempted, has_successor,
                        is_refused};
  const Warned next = next_warning(end, warning_, role.warned, Clock::now());
  if (next == role.warned) return;
  const scheduler::Warning warning =
      next == Warned::as_asked ? *warning_ : scheduler::Warning{"TERM"};
  // This comes first, since the signal may end the script, and so this process.
  say("{} {}, which Slurm takes in {:.0f} s; the job gets {} signal {}",
      end.is_refused ? "the ranks cannot leave" : "no node has come in place of", holder.node,
      to_seconds(holder.ends_at - Clock::now()), next == Warned::as_asked ? "its" : "the",
      warning.signal);
  if (scheduler::send_warning(first_, warning)) role.warned = next;
}

}  // namespace ferry::cli
