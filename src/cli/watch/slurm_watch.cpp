#include "cli/watch/slurm_watch.h"

#include <numeric>

#include "agent/request.h"
#include "base/hostlist.h"
#include "base/installation.h"
#include "base/log.h"
#include "base/text.h"
#include "base/timeouts/commands.h"
#include "base/timeouts/rejoin.h"
#include "cli/slurm/query.h"

namespace ferry::cli {
namespace {

bool is_wanted_back(std::string_view state) {
  return state.starts_with("drain") || state.starts_with("fail");
}

void relay(const Result<std::string>& output) {
  const std::string text = output ? *output : output.error().message;
  for (std::string_view line : split(text, "\n")) {
    constexpr std::string_view prefix = "ferry: ";
    say("{}", line.starts_with(prefix) ? line.substr(prefix.size()) : line);
  }
}

}  // namespace

SlurmWatch::SlurmWatch(net::Loop& loop, const protocol::JobSpec& spec,
                       const net::Credentials& credentials, Returns& returns)
    : loop_(loop),
      spec_(spec),
      credentials_(credentials),
      returns_(returns),
      allocations_(loop, spec, credentials, returns),
      nodes_(spec.node_count()),
      programs_(loop),
      next_poll_(loop) {
  next_poll_.after(timeouts::watch_poll_interval, [this] { poll(); });
}

void SlurmWatch::poll() {
  Nodes all(nodes_.size());
  std::iota(all.begin(), all.end(), 0);
  programs_.run(slurm::sinfo_arguments(names_of(all), "%T"),
                [this](const Result<std::string>& output) {
                  react(slurm::parse_sinfo(output.value_or("")));
                  next_poll_.after(timeouts::watch_poll_interval, [this] { poll(); });
                });
}

void SlurmWatch::react(const std::map<std::string, std::string>& states) {
  Nodes wanted;
  Nodes resumed;
  for (NodeId id = 0; id < nodes_.size(); ++id) {
    const auto state = states.find(spec_.nodes[id].name);
    if (state == states.end()) continue;
    note_state(id, state->second);
    const NodeActions& actions = nodes_[id].actions;
    if (nodes_[id].in_service && Clock::now() >= actions.next_undrain) resumed.push_back(id);
    if (!is_wanted_back(state->second) || Clock::now() < actions.next_drain) continue;
    if (returns_.is_absent(id)) {
      give_up_absent(id);
      continue;
    }
    // After a failure, each node is drained separately. Otherwise one node that cannot be emptied
    // would block the others.
    actions.tried ? drain({id}) : wanted.push_back(id);
  }
  if (!wanted.empty()) drain(wanted);
  if (!resumed.empty()) undrain(resumed);
  request_absent_nodes();
}

void SlurmWatch::request_absent_nodes() {
  Nodes wanted;
  Nodes to_replace;
  for (const NodeId id : returns_.due()) {
    if (nodes_[id].in_service) {
      wanted.push_back(id);
    } else if (Clock::now() - nodes_[id].last_of_use >= spec_.rejoin_config.replace_after) {
      to_replace.push_back(id);
    }
  }
  allocations_.advance(std::move(wanted), std::move(to_replace));
}

void SlurmWatch::note_state(NodeId id, std::string_view state) {
  Node& node = nodes_[id];
  const Incarnation before = std::exchange(node.incarnation, returns_.incarnation(id));
  if (before != 0 && before != node.incarnation) node.actions = {};
  node.is_down = state.starts_with("down");
  const bool was_in_service = std::exchange(node.in_service, slurm::is_in_service(state));
  if (node.in_service || returns_.is_in_touch(id)) node.last_of_use = Clock::now();
  if (!node.in_service) return;
  allocations_.keep(id);
  if (!was_in_service) returns_.release(id);
  // `ferry undrain` cannot start an agent outside the allocation, and must not race with Returns.
  const bool returns = spec_.rejoin_config.automatic && returns_.is_absent(id);
  if (allocations_.take_handed_back(id) || returns) node.actions = {};
}

void SlurmWatch::report_down_nodes(std::span<const protocol::NodeView> views) {
  protocol::NodesDown down;
  for (NodeId id = 0; id < views.size(); ++id) {
    if (nodes_[id].is_down && !views[id].in_touch) down.nodes.push_back(id);
  }
  const auto root = std::ranges::find_if(views, [](const protocol::NodeView& view) {
    return view.in_touch && view.report.cordon != protocol::Cordon::drained;
  });
  if (down.nodes.empty() || root == views.end()) return;
  report_ = agent::request(loop_, spec_.nodes[root - views.begin()].address, credentials_, down,
                           timeouts::agent_ping, [](const auto&) {});
}

// A node without an agent cannot be drained. It is, should the agent come back.
void SlurmWatch::give_up_absent(NodeId id) {
  NodeActions& actions = nodes_[id].actions;
  if (std::exchange(actions.found_absent, true)) return;
  actions.next_undrain = Clock::now();
  if (spec_.rejoin_config.hand_back) allocations_.hand_back(id);
}

void SlurmWatch::drain(const Nodes& nodes) {
  say("Slurm wants {} back, so its ranks move away", compress_hostlist(names_of(nodes)));
  for (const NodeId node : nodes) nodes_[node].actions = {.tried = true, .next_drain = never};
  Programs::Arguments arguments = ferry_arguments("drain", nodes);
  arguments.insert(arguments.end(), {"--stay-on", "--reason", "Slurm wants the node back"});
  programs_.run(std::move(arguments), [this, nodes](const Result<std::string>& output) {
    relay(output);
    // A drain that fails also leaves its node cordoned.
    for (const NodeId node : nodes) {
      nodes_[node].actions = {true, output ? never : Clock::now() + timeouts::slurm_drain_retry,
                              Clock::now()};
      if (output && spec_.rejoin_config.hand_back && !nodes_[node].in_service)
        allocations_.hand_back(node);
    }
    if (!output) return say("trying again in {:g} s", to_seconds(timeouts::slurm_drain_retry));
    allocations_.advance({});
  });
}

void SlurmWatch::undrain(const Nodes& nodes) {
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

std::vector<std::string> SlurmWatch::names_of(const Nodes& nodes) const {
  std::vector<std::string> names;
  for (const NodeId node : nodes) names.push_back(spec_.nodes[node].name);
  return names;
}

Programs::Arguments SlurmWatch::ferry_arguments(const char* command, const Nodes& nodes) const {
  Programs::Arguments arguments = names_of(nodes);
  arguments.insert(arguments.begin(),
                   {own_executable(), command, "--job", agent::format_job_id(spec_.id)});
  return arguments;
}

}  // namespace ferry::cli
