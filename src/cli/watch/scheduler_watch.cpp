#include "cli/watch/scheduler_watch.h"

#include <numeric>
#include <ranges>

#include "agent/request.h"
#include "base/hostlist.h"
#include "base/installation.h"
#include "base/log.h"
#include "base/loss.h"
#include "base/text.h"
#include "base/timeouts/commands.h"
#include "base/timeouts/rejoin.h"
#include "cli/launch/script_notices.h"
#include "cli/status/inquiry.h"
#include "scheduler/members.h"

namespace ferry::cli {
namespace {

constexpr std::uint64_t failed_polls_told = 3;  // a controller that restarts may miss fewer

void relay(const Result<std::string>& output) {
  const std::string text = output ? *output : output.error().message;
  for (std::string_view line : split(text, "\n")) {
    constexpr std::string_view prefix = "ferry: ";
    say("{}", line.starts_with(prefix) ? line.substr(prefix.size()) : line);
  }
}

}  // namespace

SchedulerWatch::SchedulerWatch(net::Loop& loop, const protocol::JobSpec& spec,
                               const net::Credentials& credentials, Returns& returns)
    : loop_(loop),
      spec_(spec),
      credentials_(credentials),
      returns_(returns),
      allocations_(loop, spec, credentials, returns),
      nodes_(spec.node_count()),
      programs_(loop),
      next_poll_(loop) {
  poll_later();
}

bool SchedulerWatch::has_members() const {
  return !scheduler::allocation_of_ferry_sbatch().empty() ||
         !std::ranges::all_of(spec_.nodes, &std::string::empty, &protocol::NodeSpec::allocation);
}

// A member's grace time runs while this waits.
void SchedulerWatch::poll_later() {
  next_poll_.after(has_members() ? timeouts::members_poll_interval : timeouts::watch_poll_interval,
                   [this] { poll(); });
}

// Sites limit a user's calls, so the nodes' states are not read as often as the members' ends.
void SchedulerWatch::poll() {
  if (has_members() && Clock::now() < next_states_) return poll_members({});
  next_states_ = Clock::now() + timeouts::watch_poll_interval;
  Nodes all(nodes_.size());
  std::iota(all.begin(), all.end(), 0);
  std::erase_if(all, [this](NodeId id) { return spec_.nodes[id].is_vacant(); });
  programs_.ask(scheduler::states_of(names_of(all)), [this](const auto& states) {
    if (has_job_ended_) return;
    failed_polls_ = states ? 0 : failed_polls_ + 1;
    if (failed_polls_ == failed_polls_told) {
      say("cannot learn the nodes' states from Slurm, and so does not empty a node that Slurm "
          "wants back: {}; with PrivateData=nodes, have the site run `ferry drain --here` there",
          states.error().message);
    }
    if (has_members())
      return poll_members(states.value_or(scheduler::ByNode<scheduler::NodeState>()));
    if (states) react(*states);
    poll_later();
  });
}

void SchedulerWatch::poll_members(scheduler::ByNode<scheduler::NodeState> states) {
  if (has_job_ended_) return;
  programs_.ask(scheduler::roster_of(spec_.agents.allocation),
                [this, states = std::move(states)](const Result<scheduler::Roster>& roster) {
                  if (has_job_ended_) return;
                  react(with_ends_of_members(states, roster));
                  poll_later();
                });
}

// A reboot needs the node out of the allocation, and the job needs it back afterwards.
bool SchedulerWatch::leaves_for_reboot(NodeId id) const {
  const protocol::RejoinConfig& config = spec_.rejoin_config;
  return nodes_[id].state.awaits_reboot &&
         ((config.hand_back && config.automatic) || !spec_.nodes[id].allocation.empty());
}

bool SchedulerWatch::is_wanted_back(NodeId id) const {
  return nodes_[id].state.is_draining || nodes_[id].state.is_failing ||
         (leaves_for_reboot(id) && !spec_.nodes[id].runs_batch_script);
}

Standing SchedulerWatch::standing_of(NodeId id, const protocol::NodeStatus& status) const {
  const Node& node = nodes_[id];
  const protocol::NodeReport& report = status.report;
  const bool can_leave = !spec_.nodes[id].runs_batch_script;
  if (spec_.nodes[id].is_vacant()) return Standing::stays;
  if (report.ranks.empty()) {
    if (!status.in_touch || !node.state.in_service)
      return can_leave ? Standing::returns : Standing::stays;
    return report.cordon == protocol::Cordon::open ? Standing::spare : Standing::stays;
  }
  if (node.actions.next_drain == never) return Standing::leaves;
  const bool is_due = can_leave && leaves_for_reboot(id) && Clock::now() >= node.actions.next_drain;
  return is_due ? Standing::waits : Standing::stays;
}

// An empty node needs no room. One that cannot leave the allocation would keep its spare for good,
// so it comes last.
SchedulerWatch::Nodes SchedulerWatch::find_reboot_turns() const {
  if (std::ranges::none_of(std::views::iota(NodeId{0}, spec_.node_count()), [this](NodeId id) {
        return leaves_for_reboot(id) && is_wanted_back(id) &&
               Clock::now() >= nodes_[id].actions.next_drain;
      }))
    return {};
  // In the root's usual view the reports differ in age, so a node that has just taken ranks may
  // still seem to be a spare.
  const auto overview = inquire({spec_.name, credentials_, spec_.nodes});
  if (!overview || !overview->is_settled || overview->nodes.size() != nodes_.size()) return {};
  std::vector<Standing> standings;
  bool others_are_done = true;
  for (NodeId id = 0; id < nodes_.size(); ++id) {
    standings.push_back(standing_of(id, overview->nodes[id]));
    others_are_done &= !leaves_for_reboot(id) || spec_.nodes[id].runs_batch_script;
  }
  Nodes turns = choose_reboot_turns(standings);
  for (NodeId id = 0; id < nodes_.size(); ++id) {
    if (spec_.nodes[id].runs_batch_script ? others_are_done
                                          : overview->nodes[id].report.ranks.empty())
      turns.push_back(id);
  }
  return turns;
}

// A node whose own allocation is preempted, or is near its time limit, is wanted back too.
scheduler::ByNode<scheduler::NodeState> SchedulerWatch::with_ends_of_members(
    scheduler::ByNode<scheduler::NodeState> states, const Result<scheduler::Roster>& roster) {
  for (NodeId id = 0; id < nodes_.size(); ++id) {
    if (spec_.nodes[id].is_vacant()) continue;
    Instant& ends_at = nodes_[id].ends_at;
    if (const auto* member = roster ? roster->find(spec_.nodes[id].allocation) : nullptr) {
      const Instant end = roster->is_running_out(*member, Clock::now()) ? member->ends_at : never;
      // A drain that is under way has to learn of a nearer end.
      if (end != never && end + timeouts::watch_poll_interval < ends_at)
        nodes_[id].actions.next_drain = {};
      ends_at = end;
    }
    if (spec_.nodes[id].allocation.empty()) ends_at = never;
    if (ends_at != never) states[spec_.nodes[id].name] = {.is_draining = true};
  }
  return states;
}

void SchedulerWatch::react(const scheduler::ByNode<scheduler::NodeState>& states) {
  for (NodeId id = 0; id < nodes_.size(); ++id) {
    if (spec_.nodes[id].is_vacant()) nodes_[id] = {};
    if (const auto state = states.find(spec_.nodes[id].name); state != states.end())
      note_state(id, state->second);
  }
  const Nodes turns = find_reboot_turns();
  Nodes wanted;
  Nodes resumed;
  for (NodeId id = 0; id < nodes_.size(); ++id) {
    const NodeActions& actions = nodes_[id].actions;
    if (nodes_[id].state.in_service && Clock::now() >= actions.next_undrain && !actions.is_relieved)
      resumed.push_back(id);
    if (!is_wanted_back(id) || Clock::now() < actions.next_drain) continue;
    if (returns_.is_absent(id)) {
      give_up_absent(id);
      continue;
    }
    const bool can_wait = leaves_for_reboot(id) && !nodes_[id].state.is_failing;
    if (can_wait && std::ranges::count(turns, id) == 0) continue;
    // After a failure, each node is drained separately. Otherwise one node that cannot be emptied
    // would block the others.
    actions.tried || nodes_[id].ends_at != never ? drain({id}) : wanted.push_back(id);
  }
  if (!wanted.empty()) drain(wanted);
  if (!resumed.empty()) undrain(resumed);
  request_absent_nodes();
}

void SchedulerWatch::request_absent_nodes() {
  Nodes wanted;
  Nodes to_replace;
  for (const NodeId id : returns_.due()) {
    if (nodes_[id].state.in_service) {
      wanted.push_back(id);
    } else if (Clock::now() - nodes_[id].last_of_use >= spec_.rejoin_config.replace_after) {
      to_replace.push_back(id);
    }
  }
  allocations_.advance(std::move(wanted), std::move(to_replace));
}

void SchedulerWatch::note_state(NodeId id, const scheduler::NodeState& state) {
  Node& node = nodes_[id];
  const Incarnation before = std::exchange(node.incarnation, returns_.incarnation(id));
  if (before != 0 && before != node.incarnation) node.actions = {};
  const scheduler::NodeState last = std::exchange(node.state, state);
  // The allocation may have kept the node as its last.
  if (!last.awaits_reboot && leaves_for_reboot(id) && node.actions.is_empty) hand_back(id);
  if (state.in_service || returns_.is_in_touch(id)) node.last_of_use = Clock::now();
  if (!state.in_service || node.actions.is_relieved) return;
  allocations_.keep(id);
  if (!last.in_service) returns_.release(id);
  // `ferry undrain` cannot start an agent outside the allocation, and must not race with Returns.
  const bool returns = spec_.rejoin_config.automatic && returns_.is_absent(id);
  if (allocations_.take_handed_back(id) || returns) node.actions = {};
}

// Under `ferry sbatch` a node is kept until the files under its own paths have been carried, so
// those of exited ranks need not fail its drain.
void SchedulerWatch::note_ranks(NodeId id, const protocol::NodeSummary& report) {
  Node& node = nodes_[id];
  const bool is_carried = !scheduler::allocation_of_ferry_sbatch().empty() &&
                          !report.ranks.empty() && report.running() == 0 &&
                          std::ranges::none_of(report.ranks, &protocol::RankSpan::has_store);
  if (is_carried && !node.has_only_exited && node.actions.next_drain != never)
    node.actions.next_drain = {};
  node.has_only_exited = is_carried && (node.has_only_exited || node.actions.next_drain != never);
}

void SchedulerWatch::on_view(std::span<const protocol::NodeView> views) {
  allocations_.on_view(views);
  protocol::NodesDown down;
  for (NodeId id = 0; id < views.size(); ++id) {
    note_ranks(id, views[id].report);
    if (nodes_[id].state.is_down && !views[id].in_touch) down.nodes.push_back(id);
  }
  const auto root = std::ranges::find_if(views, [](const protocol::NodeView& view) {
    return view.in_touch && view.report.cordon != protocol::Cordon::drained;
  });
  if (down.nodes.empty() || root == views.end()) return;
  report_ = agent::request(loop_, spec_.nodes[root - views.begin()].address, credentials_, down,
                           timeouts::agent_ping, [](const auto&) {});
}

// A node without an agent cannot be drained. It is, should the agent come back.
void SchedulerWatch::give_up_absent(NodeId id) {
  NodeActions& actions = nodes_[id].actions;
  if (std::exchange(actions.found_absent, true)) return;
  actions.next_undrain = Clock::now();
  hand_back(id);
}

void SchedulerWatch::hand_back(NodeId id) {
  nodes_[id].actions.is_empty = true;
  if (spec_.rejoin_config.hand_back && spec_.nodes[id].allocation.empty())
    allocations_.hand_back(id, leaves_for_reboot(id));
}

void SchedulerWatch::give_back(NodeId id) {
  if (!std::exchange(nodes_[id].actions.is_relieved, true)) hand_back(id);
  allocations_.advance({});
}

void SchedulerWatch::drain(const Nodes& nodes) {
  say("Slurm wants {} back, so its ranks move away", compress_hostlist(names_of(nodes)));
  // A drain that waits for a borrowed machine has to be called off if its node is resumed.
  for (const NodeId node : nodes) {
    nodes_[node].actions = {true, never, spec_.rejoin_config.borrows ? Clock::now() : never};
    note_refusal(node, false);
  }
  Programs::Arguments arguments = ferry_arguments("drain", nodes);
  arguments.insert(arguments.end(), {"--stay-on", "--reason", "Slurm wants the node back"});
  if (std::ranges::all_of(nodes, [this](NodeId id) { return nodes_[id].has_only_exited; }))
    arguments.push_back(fmt::format("--accept={}", name_of(Loss::exited_files)));
  if (const Instant end = nodes_[nodes.front()].ends_at; end != never && end > Clock::now())
    arguments.push_back(fmt::format("--deadline={:.3f}", to_seconds(end - Clock::now())));
  programs_.run(std::move(arguments), [this, nodes, names = names_of(nodes)](const auto& output) {
    relay(output);
    bool tries_again = false;
    // A drain that fails also leaves its node cordoned.
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      const NodeId node = nodes[index];
      NodeActions& actions = nodes_[node].actions;
      const bool was_called_off = spec_.rejoin_config.borrows && actions.next_undrain == never;
      if (spec_.nodes[node].name != names[index] || was_called_off) continue;
      actions = {.tried = true,
                 .next_drain = output ? never : Clock::now() + timeouts::slurm_drain_retry,
                 .next_undrain = Clock::now(),
                 .is_relieved = actions.is_relieved};
      if (output && !nodes_[node].state.in_service) hand_back(node);
      note_refusal(node, !output);
      tries_again = !output;
    }
    if (tries_again) return say("trying again in {:g} s", to_seconds(timeouts::slurm_drain_retry));
    allocations_.advance({});
  });
}

// `ferry keep --tend` then passes Slurm's warnings on, which the member's agent has ignored.
void SchedulerWatch::note_refusal(NodeId id, bool is_refused) {
  if (nodes_[id].ends_at == never || std::exchange(nodes_[id].is_refused, is_refused) == is_refused)
    return;
  if (const Result<> noted = note_refused_drain(
          spec_.nodes[id].allocation, is_refused ? std::optional(spec_.id) : std::nullopt);
      !noted)
    log_warning("scheduler: cannot note a refused drain: {}", noted.error().message);
}

void SchedulerWatch::undrain(const Nodes& nodes) {
  for (const NodeId node : nodes) nodes_[node].actions = {true, never, never};
  programs_.run(
      ferry_arguments("undrain", nodes), [this, nodes](const Result<std::string>& output) {
        relay(output);
        for (const NodeId node : nodes)
          nodes_[node].actions = {.next_undrain = output || returns_.is_absent(node)
                                                      ? never
                                                      : Clock::now() + timeouts::slurm_drain_retry};
      });
}

std::vector<std::string> SchedulerWatch::names_of(const Nodes& nodes) const {
  std::vector<std::string> names;
  for (const NodeId node : nodes) names.push_back(spec_.nodes[node].name);
  return names;
}

Programs::Arguments SchedulerWatch::ferry_arguments(const char* command, const Nodes& nodes) const {
  Programs::Arguments arguments = names_of(nodes);
  arguments.insert(arguments.begin(), {own_executable(), command, "--holder=slurm", "--job",
                                       agent::format_job_id(spec_.id)});
  return arguments;
}

}  // namespace ferry::cli
