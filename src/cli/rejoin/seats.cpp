#include "cli/rejoin/seats.h"

#include <fcntl.h>
#include <unistd.h>

#include <thread>

#include "agent/contact.h"
#include "agent/hold_point.h"
#include "base/hostlist.h"
#include "base/installation.h"
#include "base/log.h"
#include "base/spawn.h"
#include "base/timeouts/rejoin.h"
#include "cli/launch/allocation_notes.h"
#include "cli/rejoin/old_files.h"
#include "cli/rejoin/role_files.h"
#include "scheduler/allocation.h"
#include "scheduler/cluster.h"
#include "scheduler/node_variables.h"
#include "scheduler/steps.h"

namespace ferry::cli {
namespace {

using scheduler::Roster;

constexpr const char* borrowing_note = "borrows";

std::string path_of_role_locks(const std::string& allocation) {
  return fmt::format("{}/sbatch-{}.lock", agent::ferry_home(), allocation);
}

struct flock byte_of(const std::string& role, short kind) {
  const auto offset = static_cast<off_t>(std::hash<std::string>()(role) >> 34);
  return {.l_type = kind, .l_whence = SEEK_SET, .l_start = offset, .l_len = 1};
}

// Launches pass it before they share the role.
std::string gate_of(const std::string& role) {
  return "gate of " + role;
}

const RoleLocks& launchers_locks() {
  static const RoleLocks locks(scheduler::allocation_of_ferry_sbatch());
  return locks;
}

// A step that has waited for its turn is planned again. It must not wait for a carrier then, which
// waits for it.
void share_role_once(const std::string& role) {
  static std::set<std::string> shared;
  if (std::getenv(carrier_variable) == nullptr && shared.insert(role).second)
    launchers_locks().share(role);
}

std::vector<std::string> roles_without_machine(const protocol::JobSpec& spec,
                                               const Roster& roster) {
  std::vector<std::string> roles;
  for (const protocol::NodeSpec& node : spec.nodes) {
    if (roster.first.contains(node.name)) continue;
    const scheduler::Member* holder = roster.holder_of(node.name);
    if (holder == nullptr || !clear_old_files(spec.agents.allocation, *holder))
      roles.push_back(node.name);
  }
  return roles;
}

Result<Roster> await_machines(const protocol::JobSpec& spec) {
  for (bool has_told = false;; std::this_thread::sleep_for(timeouts::members_poll_interval)) {
    Result<Roster> roster = scheduler::read_roster(spec.agents.allocation);
    if (roster && !roster->has_first) return fail("the script's allocation has ended");
    std::optional<std::string> other;
    if (roster && std::getenv(carrier_variable) == nullptr) {
      other = find_run_with_files(spec, *roster);
      if (const Result<> kept = check_files_of_roles(spec, *roster); !kept)
        return tl::unexpected(cancel_script(
            spec.agents.allocation,
            {kept.error().message + ". A run without them could give a wrong result"}));
    }
    const std::vector<std::string> roles =
        roster ? roles_without_machine(spec, *roster) : std::vector<std::string>();
    if (roster && roles.empty() && !other) return roster;
    if (std::exchange(has_told, true)) continue;
    if (other) {
      say("waiting for the end of job {}, which has brought this run's local files along", *other);
      continue;
    }
    say("waiting for Slurm{}", roster ? " to give a node in place of " + compress_hostlist(roles)
                                      : ": " + roster.error().message);
  }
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

// Slurm's signals to the job go to the steps of the script's allocation. A job without an agent
// there gets a step that passes them to its launcher. One is enough, however often it is planned.
Result<> start_signal_relay(const protocol::JobSpec& spec, const Roster& roster) {
  static bool has_relay = false;
  if (std::ranges::any_of(spec.nodes, &std::string::empty, &protocol::NodeSpec::allocation) ||
      !roster.first.contains(scheduler::own_node_name()) ||
      std::getenv(carrier_variable) != nullptr || std::exchange(has_relay, true))
    return {};
  const protocol::AgentOptions agents{.allocation = spec.agents.allocation,
                                      .step_name = "ferry-signals"};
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

// A status would not do, since most scripts go on after a failed run. Slurm too ends a job that
// loses a node. The wait is for its signal, before which the script must not go on.
Error cancel_script(const std::string& first, Error loss) {
  say("{}, so the job is cancelled", loss.message);
  for (;; std::this_thread::sleep_for(timeouts::members_poll_interval)) {
    const Result<Roster> roster = scheduler::read_roster(first);
    if (roster && !roster->has_first) return loss;
    std::vector<std::string> ids = roster ? roster->all_but("") : std::vector<std::string>();
    ids.insert(ids.begin(), first);
    std::ignore = scheduler::end_allocations(ids);
  }
}

Result<> seat_on_members(Plan& plan) {
  protocol::JobSpec& spec = plan.spec;
  const bool is_split = !scheduler::allocation_of_ferry_sbatch().empty();
  if (plan.launcher != Launcher::slurm ||
      (!is_split && read_allocation_note(spec.agents.allocation, borrowing_note).empty()))
    return {};
  if (is_split) {
    leave_no_room(spec, plan.places.spares);
    for (protocol::NodeSpec& node : spec.nodes) {
      share_role_once(node.name);
      node.may_lack_no_kill = false;
    }
    spec.rejoin_config.borrows = !spec.native;
  }
  const Roster roster =
      FERRY_TRY(is_split ? await_machines(spec) : scheduler::read_roster(spec.agents.allocation));
  std::vector<std::string> machines;
  for (protocol::NodeSpec& node : spec.nodes) {
    spec.rejoin_config.hand_back |= roster.is_unsplit(node.name);
    const scheduler::Member* member = roster.holder_of(node.name);
    if (member == nullptr || roster.first.contains(node.name)) continue;
    node.role = std::exchange(node.name, machines.emplace_back(member->node));
    node.allocation = member->allocation;
    node.runs_batch_script = node.manages_steps = node.may_lack_no_kill = false;
  }
  if (machines.empty()) return {};
  for (const NodeId node : std::set(spec.first_nodes.begin(), spec.first_nodes.end()))
    note_files_on(spec, spec.nodes[node]);
  const auto addresses = FERRY_TRY(scheduler::ask(scheduler::addresses_of(machines)));
  for (protocol::NodeSpec& node : spec.nodes) {
    if (addresses.contains(node.name)) node.address = {addresses.at(node.name)};
  }
  spec.rejoin_config.borrows = !spec.native;
  std::ranges::for_each(spec.parts, keep_identity_of_script);
  plan_steps(plan);
  agent::HoldPoint::block("member.seated");  // a test's moment for a member to end
  return start_signal_relay(spec, roster);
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

void release_roles_without_ranks(const protocol::JobSpec& spec) {
  if (spec.agents.launcher != Launcher::slurm || scheduler::allocation_of_ferry_sbatch().empty())
    return;
  const std::set first_nodes(spec.first_nodes.begin(), spec.first_nodes.end());
  for (NodeId node = 0; node < spec.node_count(); ++node) {
    if (!first_nodes.contains(node)) launchers_locks().release(spec.nodes[node].role);
  }
}

void keep_unsplit_roles_across_exec() {
  const std::string first = scheduler::allocation_of_ferry_sbatch();
  const Roster roster = first.empty() ? Roster() : scheduler::read_roster(first).value_or(Roster());
  if (roster.first.size() <= 1) return;
  for (const scheduler::Member& member : roster.members) {
    if (!roster.first.contains(member.role)) launchers_locks().release(member.role);
  }
  std::ranges::for_each(roster.first, share_role_once);
  launchers_locks().keep_across_exec();
}

void note_that_script_borrows(const std::string& allocation) {
  if (const Result<> noted = write_allocation_note(allocation, borrowing_note, "yes\n"); !noted)
    say("the script's later runs will not find the borrowed node: {}", noted.error().message);
}

std::set<std::string> machines_of(const Roster& roster) {
  std::set<std::string> names = roster.first;
  for (const scheduler::Member& member : roster.members) {
    if (!member.node.empty()) names.insert(member.node);
  }
  return names;
}

RoleLocks::RoleLocks(const std::string& allocation)
    : file_(open(path_of_role_locks(allocation).c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600)) {}

void RoleLocks::remove(const std::string& allocation) {
  unlink(path_of_role_locks(allocation).c_str());
}

void RoleLocks::share(const std::string& role) const {
  for (struct flock lock : {byte_of(gate_of(role), F_RDLCK), byte_of(role, F_RDLCK)})
    TEMP_FAILURE_RETRY(fcntl(file_.get(), F_OFD_SETLKW, &lock));
  release(gate_of(role));
}

bool RoleLocks::try_to_take(const std::string& role) const {
  return std::ranges::all_of(std::array{gate_of(role), role}, [this](const std::string& name) {
    struct flock lock = byte_of(name, F_WRLCK);
    return fcntl(file_.get(), F_OFD_SETLK, &lock) == 0 || (errno != EAGAIN && errno != EACCES);
  });
}

void RoleLocks::release(const std::string& role) const {
  struct flock lock = byte_of(role, F_UNLCK);
  fcntl(file_.get(), F_OFD_SETLK, &lock);
}

void RoleLocks::keep_across_exec() const {
  fcntl(file_.get(), F_SETFD, 0);
}

bool RoleLocks::is_free(const std::string& role) const {
  struct flock lock = byte_of(role, F_WRLCK);
  return fcntl(file_.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type == F_UNLCK;
}

}  // namespace ferry::cli
