#include "cli/rejoin/seats.h"

#include <fcntl.h>
#include <unistd.h>

#include <thread>

#include "agent/hold_point.h"
#include "base/hostlist.h"
#include "base/installation.h"
#include "base/log.h"
#include "base/spawn.h"
#include "base/timeouts/rejoin.h"
#include "cli/rejoin/old_files.h"
#include "cli/rejoin/role_files.h"
#include "cli/rejoin/runs_beside.h"
#include "cli/script/job_shape.h"
#include "scheduler/allocation.h"
#include "scheduler/cluster.h"
#include "scheduler/node_variables.h"
#include "scheduler/split.h"
#include "scheduler/steps.h"
#include "scheduler/submission.h"

namespace ferry::cli {
namespace {

using scheduler::Roster;

using protocol::borrow::Start;

bool is_split() {
  return !scheduler::allocation_of_ferry_sbatch().empty();
}

// The seating hides this, since the loss of a drained member ends no job.
bool may_lack_no_kill = false;

// A list that `srun hostname` has made names machines, of which some may be named like other roles.
void read_machines_as_roles(protocol::JobSpec& spec, const ScriptFiles& script) {
  const std::set<std::string> roles = scheduler::nodes_of_terms();
  if (std::ranges::all_of(spec.nodes, [&](const auto& node) { return roles.contains(node.name); }))
    return;
  const std::vector<scheduler::Member>& members = script.roster().members;
  for (protocol::NodeSpec& node : spec.nodes) {
    const auto member = std::ranges::find(members, node.name, &scheduler::Member::node);
    const std::string role =
        member != members.end() ? member->role : script.record().last_role_of(node.name);
    if (!role.empty() && !script.roster().first.contains(node.name)) node.name = role;
  }
}

Result<ScriptFiles> read_patiently(const std::string& first) {
  return scheduler::patiently([&] { return ScriptFiles::read(first); });
}

Error cancel_for_loss(const std::string& first, const std::string& name,
                      const ScriptFiles::Role& role) {
  const bool requeues =
      may_lack_no_kill && scheduler::is_requeue_due(first, role.files.holder.allocation) == true;
  return cancel_script(
      first, {describe_obstacle(name, role) + ". A run without them could give a wrong result"},
      requeues);
}

// A store that has news keeps them, so it is not read again.
bool must_await_run(const ScriptFiles& script, const std::string& name) {
  static std::set<std::pair<std::string, std::set<JobId>>> with_news;
  std::set<JobId> runs;
  for (const auto& store : script.rules(name).stores_away(true)) runs.insert(store.run);
  if (with_news.contains({name, runs})) return true;
  const StoreNews news = find_news_of_stores(script, name);
  if (news == StoreNews::some) with_news.emplace(name, runs);
  return news != StoreNews::none;
}

// Empty if the launch can go on. A role whose files are lost ends the script.
Result<std::string> find_awaited(const protocol::JobSpec& spec, const ScriptFiles& script) {
  const RoleLocks::Roles with_ranks = is_carrier() ? RoleLocks::Roles() : roles_with_ranks(spec);
  std::string run;
  std::vector<std::string> roles;
  for (const protocol::NodeSpec& node : spec.nodes) {
    if (script.roster().first.contains(node.name)) continue;
    const ScriptFiles::Role role = script.role(node.name);
    const bool needs_files = with_ranks.contains(node.name);
    if (needs_files && role.start == Start::never)
      return tl::unexpected(cancel_for_loss(spec.agents.allocation, node.name, role));
    if (needs_files && role.start == Start::after_run && must_await_run(script, node.name))
      run = role.run;
    if (role.member == nullptr || role.member->node.empty() ||
        !clear_old_files(spec.agents.allocation, *role.member))
      roles.push_back(node.name);
  }
  if (!run.empty())
    return fmt::format("the end of job {}, which has brought this run's local files along", run);
  return roles.empty() ? "" : "Slurm to give a node in place of " + compress_hostlist(roles);
}

// Slurm refuses a step on such a node, and may give a want of memory as the reason.
Result<std::string> find_silent_machines(const protocol::JobSpec& spec, const ScriptFiles& script) {
  std::vector<std::string> machines;
  for (const protocol::NodeSpec& node : spec.nodes) {
    const scheduler::Member* member = script.role(node.name).member;
    machines.push_back(member != nullptr ? member->node : node.name);
  }
  auto states = FERRY_TRY(scheduler::ask(scheduler::states_of(machines)));
  std::erase_if(machines, [&](const std::string& name) { return !states[name].is_silent; });
  return machines.empty() ? "" : "Slurm to hear from " + compress_hostlist(machines);
}

Result<ScriptFiles> await_machines(protocol::JobSpec& spec) {
  for (bool has_told = false;; std::this_thread::sleep_for(timeouts::members_poll_interval)) {
    Result<ScriptFiles> script = ScriptFiles::read(spec.agents.allocation);
    if (script && !script->roster().has_first) return fail("the script's allocation has ended");
    if (script) read_machines_as_roles(spec, *script);
    std::string awaited =
        script ? FERRY_TRY(find_awaited(spec, *script)) : "an answer: " + script.error().message;
    if (awaited.empty()) awaited = find_silent_machines(spec, *script).value_or("an answer");
    if (awaited.empty()) return script;
    if (!has_told) say("waiting for {}", awaited);
    has_told = true;
  }
}

std::string describe_launch(const protocol::JobSpec& spec, const RoleRecord& record) {
  std::string lines = RoleRecord::run(spec.id);
  const auto add = [&](const char* option, const std::vector<std::string>& values) {
    for (const std::string& value : values) {
      if (!record.options().contains(option + value)) lines += RoleRecord::option(option + value);
    }
  };
  add("--local-dir=", spec.declared.local);
  add("--same-everywhere=", spec.declared.same_everywhere);
  add("--accept=", spec.accepted);
  for (const NodeId id : std::set(spec.first_nodes.begin(), spec.first_nodes.end())) {
    const protocol::NodeSpec& node = spec.nodes[id];
    const protocol::borrow::Role role(role_of(node), record, {});
    if (node.allocation.empty() && role.files().state == protocol::borrow::RoleFiles::State::lost)
      lines += RoleRecord::anew(role_of(node));
    lines += role.on_launch(holder_on(spec, node));
  }
  return lines;
}

// Apart from the spares that the line asks for, the ranks of a role then have no room but on its
// next machine, where its files belong.
void leave_no_room(protocol::JobSpec& spec, std::size_t spares) {
  for (protocol::NodeSpec& node : std::span(spec.nodes).first(spec.nodes.size() - spares))
    node.slots = 0;
  for (const NodeId node : spec.first_nodes) ++spec.nodes[node].slots;
}

// A step belongs to one allocation.
void plan_steps(Plan& plan) {
  std::map<std::string, std::vector<NodeId>> by_allocation;
  for (NodeId node = 0; node < plan.spec.node_count(); ++node)
    by_allocation[plan.spec.nodes[node].allocation].push_back(node);
  plan.agent_commands.clear();
  for (const auto& [allocation, nodes] : by_allocation) {
    const protocol::AgentOptions agents = scheduler::agents_in(allocation, plan.spec);
    std::vector<std::string> names;
    for (const NodeId node : nodes) names.push_back(plan.spec.nodes[node].name);
    auto [arguments, secret] =
        scheduler::step_command(names, agents, agent_arguments({"0.0.0.0"}, "", agents));
    plan.agent_commands.push_back(
        {AgentCommand::Kind::supervisor, std::move(arguments), nodes, secret});
  }
}

bool has_agent_in_first(const protocol::JobSpec& spec) {
  return std::ranges::any_of(spec.nodes, &std::string::empty, &protocol::NodeSpec::allocation);
}

std::optional<std::string> relays_step_name;  // once this process has started that step

// Slurm's signals to the job go to the steps of the script's allocation. A job without an agent
// there gets a step that passes them to its launcher. One is enough, however often it is planned.
Result<> start_signal_relay(const protocol::JobSpec& spec, const Roster& roster) {
  if (has_agent_in_first(spec) || !roster.first.contains(scheduler::own_node_name()) ||
      is_carrier() || relays_step_name)
    return {};
  relays_step_name = fmt::format("ferry-signals-{}", getpid());
  const protocol::AgentOptions agents{.allocation = spec.agents.allocation,
                                      .step_name = *relays_step_name};
  const scheduler::StepCommand step =
      scheduler::step_command(std::array{scheduler::own_node_name()}, agents,
                              {own_executable(), "keep", "--signals-to", std::to_string(getpid())});
  const Fd nothing = FERRY_TRY(open_file("/dev/null", O_RDWR));
  return spawn({step.arguments, std::vector(3, nothing.get())}).map([](pid_t) {});
}

// Scripts name directories after their job, and so must the ranks.
void keep_identity_of_script(protocol::Part& part) {
  const std::string start = fmt::format("{}=", scheduler::fixed_names_variable);
  auto entry = std::ranges::find_if(
      part.environment, [&](const std::string& each) { return each.starts_with(start); });
  if (entry == part.environment.end()) entry = part.environment.insert(entry, start);
  *entry += "=SLURM_JOB_ID=SLURM_JOBID=SLURM_SUBMIT_DIR=SLURM_SUBMIT_HOST";
}

}  // namespace

Result<> seat_on_members(Plan& plan) {
  protocol::JobSpec& spec = plan.spec;
  if (plan.launcher != Launcher::slurm) return {};
  const std::string& first = spec.agents.allocation;
  if (!is_split() && !read_role_record(first).value_or(RoleRecord()).has_moves(first)) return {};
  if (is_split()) {
    leave_no_room(spec, plan.places.spares);
    for (protocol::NodeSpec& node : spec.nodes) {
      may_lack_no_kill |= node.may_lack_no_kill;
      node.may_lack_no_kill = false;
    }
    spec.rejoin_config.borrows = !spec.native;
  }
  const ScriptFiles script = FERRY_TRY(is_split() ? await_machines(spec) : read_patiently(first));
  const Roster& roster = script.roster();
  std::vector<std::string> machines;
  for (protocol::NodeSpec& node : spec.nodes) {
    const scheduler::Member* member = script.role(node.name).member;
    if (member == nullptr) continue;
    node.role = std::exchange(node.name, machines.emplace_back(member->node));
    node.allocation = member->allocation;
    node.runs_batch_script = node.manages_steps = node.may_lack_no_kill = false;
  }
  if (machines.empty()) return {};
  const auto addresses = FERRY_TRY(
      scheduler::patiently([&] { return scheduler::ask(scheduler::addresses_of(machines)); }));
  for (protocol::NodeSpec& node : spec.nodes) {
    if (addresses.contains(node.name)) node.address = {addresses.at(node.name)};
  }
  spec.rejoin_config.borrows = !spec.native;
  std::ranges::for_each(spec.parts, keep_identity_of_script);
  plan_steps(plan);
  agent::HoldPoint::block("member.seated");  // a test's moment for a member to end
  return start_signal_relay(spec, roster);
}

void give_ranks_one_step_id(protocol::JobSpec& spec) {
  const bool has_agent = has_agent_in_first(spec);
  if (std::ranges::all_of(spec.nodes, &std::string::empty, &protocol::NodeSpec::allocation) ||
      !(has_agent || relays_step_name))
    return;
  const auto variables = scheduler::await_variables_of_step(
      spec.agents.allocation, has_agent ? spec.agents.step_name : *relays_step_name);
  if (!variables)
    return say("the ranks may differ in $SLURM_STEP_ID: {}", variables.error().message);
  for (protocol::Part& part : spec.parts) {
    for (const std::string& entry : *variables) {
      const std::string start = entry.substr(0, entry.find('=') + 1);
      std::erase_if(part.environment, [&](const auto& each) { return each.starts_with(start); });
      part.environment.push_back(entry);
    }
  }
}

std::optional<std::string> TakenSeats::find_new(const protocol::JobSpec& spec) {
  if (std::ranges::all_of(spec.nodes, &std::string::empty, &protocol::NodeSpec::allocation))
    return std::nullopt;
  const Result<Roster> roster = scheduler::read_roster(spec.agents.allocation);
  if (!roster || !roster->has_first || roster->is_ending) return std::nullopt;
  for (const protocol::NodeSpec& node : spec.nodes) {
    const scheduler::Member* member = roster->find(node.allocation);
    const bool has_ended = member == nullptr;
    if (!node.allocation.empty() && (has_ended || member->is_preempted) &&
        known_.emplace(node.allocation, has_ended).second)
      return node.name;
  }
  return std::nullopt;
}

// Without `ferry sbatch`, a role that has no machine has left the launch line's nodes for good.
Result<bool> HeldSeats::are_seats_right(const protocol::JobSpec& spec, const ScriptFiles& script) {
  for (const protocol::NodeSpec& node : spec.nodes) {
    const std::string& name = role_of(node);
    const ScriptFiles::Role role = script.role(name);
    if (node.allocation != (role.member != nullptr ? role.member->allocation : "")) return false;
    if (role.member == nullptr && !script.roster().first.contains(name)) {
      if (is_split()) return false;
    } else if (with_ranks_.contains(name) && role.start > Start::on_any_machine) {
      if (is_carrier() && role.start != Start::never) continue;  // it needs only what has names
      if (is_split() && role.start == Start::after_run &&
          find_news_of_stores(script, name) == StoreNews::none) {
        beside_stores_.insert(name);
        continue;
      }
      if (is_split() && !is_carrier() && role.start != Start::after_recovery) return false;
      return fail("{}", describe_obstacle(name, role));
    }
  }
  return true;
}

Result<bool> HeldSeats::hold(const protocol::JobSpec& spec) {
  const protocol::RejoinConfig& config = spec.rejoin_config;
  if (spec.agents.launcher != Launcher::slurm ||
      !(is_split() || config.borrows || config.hand_back))
    return true;
  first_ = spec.agents.allocation;
  with_ranks_ = roles_with_ranks(spec);
  for (const protocol::NodeSpec& node : spec.nodes) roles_.insert(role_of(node));
  locks_.emplace(first_);
  while (!locks_->try_to_share(roles_)) std::this_thread::sleep_for(timeouts::rejoin_poll_interval);
  locks_->mark_use(spec.id, with_ranks_);
  if (!is_split() && !config.borrows) return true;
  if (is_split() && !is_carrier())
    FERRY_TRY(restart_tender_unless([this] { return locks_->has_tender(); }));
  const RoleRecord record = FERRY_TRY(read_role_record(first_));
  if (is_split() || record.has_moves(first_)) {
    const Result<ScriptFiles> script = read_patiently(first_);
    if (!script && is_split()) return false;
    if (!FERRY_TRY(are_seats_right(spec, FERRY_TRY(script)))) return false;
  }
  FERRY_TRY(add_to_role_record(first_, describe_launch(spec, record)));
  return true;
}

void HeldSeats::note_agents_run() {
  if (locks_) locks_->release(roles_);
}

void HeldSeats::end_script_if_node_is_lost() const {
  if (!is_split() || is_carrier() || !may_lack_no_kill) return;
  const Result<ScriptFiles> script = ScriptFiles::read(first_);
  if (!script || !script->roster().has_first || script->roster().is_ending) return;
  for (const std::string& name : with_ranks_) {
    const ScriptFiles::Role role = script->role(name);
    if (role.start == Start::never) cancel_for_loss(first_, name, role);
  }
}

void HeldSeats::end_script_if_files_were_missed() const {
  if (beside_stores_.empty()) return;
  const Result<ScriptFiles> script = read_patiently(first_);
  if (!script || !script->roster().has_first || script->roster().is_ending) return;
  for (const std::string& name : beside_stores_) {
    if (find_news_of_stores(*script, name) != StoreNews::some) continue;
    cancel_script(first_, {fmt::format("job {} has changed local files of {} during this step, "
                                       "which could not see that",
                                       script->role(name).run, name)});
  }
}

// A status would not do, since most scripts go on after a failed run. Slurm too ends a job that
// loses a node. The wait is for its signal, before which the script must not go on.
Error cancel_script(const std::string& first, Error loss, bool requeues) {
  say_to_script(
      fmt::format("{}, so the job is {}", loss.message, requeues ? "requeued" : "cancelled"));
  const bool is_requeued = requeues && scheduler::requeue(first);
  for (;; std::this_thread::sleep_for(timeouts::members_poll_interval)) {
    const Result<Roster> roster = scheduler::read_roster(first);
    if (roster && !roster->has_first) return loss;
    std::vector<std::string> ids = roster ? roster->all_but("") : std::vector<std::string>();
    if (!is_requeued) ids.insert(ids.begin(), first);
    if (const Result<> ended = scheduler::end_allocations(ids); !ended)
      log_warning("scheduler: cannot cancel the job: {}", ended.error().message);
  }
}

Result<std::string> use_machine_of_role(const std::string& name) {
  const std::string first = scheduler::own_allocation();
  if (name == scheduler::own_node_name()) return name;
  // Where the record answers, a login does not depend on the controller.
  const RoleRecord record = FERRY_TRY(read_role_record(first));
  const protocol::borrow::Role known(name, record, FERRY_TRY(read_owed_stores(first)));
  if (known.files().state == protocol::borrow::RoleFiles::State::named &&
      known.stores_away(true).empty())
    return known.files().holder.machine;
  const ScriptFiles script = FERRY_TRY(read_patiently(first));
  if (script.roster().first.contains(name)) return name;
  const ScriptFiles::Role role = script.role(name);
  if (role.start > Start::on_any_machine) return fail("{}", describe_obstacle(name, role));
  if (role.member == nullptr) return fail("Slurm has not yet given a node in place of {}", name);
  FERRY_TRY(add_to_role_record(
      first, script.rules(name).on_launch({role.member->allocation, role.member->node})));
  return role.member->node;
}

std::set<std::string> machines_of(const Roster& roster) {
  std::set<std::string> names = roster.first;
  for (const scheduler::Member& member : roster.members) {
    if (!member.node.empty()) names.insert(member.node);
  }
  return names;
}

std::set<std::string> machines_to_exclude(const std::string& first, const Roster& roster) {
  std::set<std::string> names = read_role_record(first).value_or(RoleRecord()).unfit_machines();
  names.merge(machines_of(roster));
  names.merge(barred_machines(first));
  return names;
}

}  // namespace ferry::cli
