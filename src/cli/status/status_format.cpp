#include "cli/status/status_format.h"

#include <algorithm>
#include <map>

#include "base/hostlist.h"
#include "base/json.h"
#include "base/text.h"
#include "base/timeouts/commands.h"
#include "cli/status/parting.h"
#include "cli/status/roll_state.h"
#include "cli/status/suspension.h"
#include "cli/units.h"
#include "protocol/placement/place.h"

namespace ferry::cli {
namespace {

using protocol::Cordon;
using protocol::RankStage;
using protocol::tree::Overview;
using protocol::tree::RankView;

constexpr std::size_t lines_of_single_nodes_max = 16;

std::string_view job_state(const Overview& overview) {
  if (const auto& ending = overview.facts.ending) {
    return ending->job_exit.exit_status == 0 ? "finished" : "failed";
  }
  const auto can_move = [](const RankView& rank) {
    return rank.exited || rank.stage != RankStage::started;
  };
  const bool runs = overview.facts.launched && std::ranges::all_of(overview.ranks, can_move);
  return runs ? "running" : "starting";
}

std::string_view rank_state(const RankView& rank) {
  if (rank.exited) return "exited";
  if (rank.pid != 0 && !rank.accounted) return "lost";
  return rank.stage == RankStage::started ? "starting" : "running";
}

struct Node {
  std::string name;
  std::string_view state;
  std::vector<Rank> ranks;  // that have not exited
  protocol::DrainEstimate drain;
  bool is_leaving = false;  // then the drain's own progress says more than the estimate
};

std::string_view node_state(const protocol::NodeStatus& view, bool has_ranks, bool launched) {
  if (view.report.cordon == Cordon::drained && !has_ranks) return "drained";
  if (!view.in_touch) return launched || view.report.incarnation != 0 ? "lost" : "starting";
  if (view.report.cordon != Cordon::open) return "draining";
  return has_ranks ? "active" : "spare";
}

std::vector<Node> describe_nodes(const agent::Contact& job, const Overview& overview) {
  std::vector<Node> nodes(job.nodes.size());
  for (Rank rank = 0; rank < overview.ranks.size(); ++rank) {
    const RankView& view = overview.ranks[rank];
    if (!view.exited) nodes[view.location.node].ranks.push_back(rank);
  }
  for (NodeId id = 0; id < nodes.size(); ++id) {
    nodes[id].name = job.nodes[id].name;
    if (!nodes[id].ranks.empty()) nodes[id].drain = overview.nodes[id].report.drain_estimate;
    nodes[id].is_leaving = overview.nodes[id].report.drain_progress.total_bytes > 0;
    nodes[id].state =
        node_state(overview.nodes[id], !nodes[id].ranks.empty(), overview.facts.launched);
  }
  return nodes;
}

// Each move as its source reports it.
std::vector<protocol::MoveReport> moves_under_way(const Overview& overview) {
  std::vector<protocol::MoveReport> moves;
  for (const protocol::NodeStatus& view : overview.nodes) {
    std::ranges::copy_if(view.report.moves, std::back_inserter(moves), [&](const auto& move) {
      return view.in_touch && move.source == view.report.node &&
             move.destination < overview.nodes.size();
    });
  }
  return moves;
}

std::string headline(const agent::Contact& job, const Overview& overview) {
  std::string text =
      fmt::format("job {}: {}, {} ranks", job.name, job_state(overview), overview.ranks.size());
  const auto exited = std::ranges::count_if(overview.ranks, &RankView::exited);
  if (exited > 0) text += fmt::format(" of which {} have exited", exited);
  if (!overview.attended) text += "; no launcher, so output waits for `ferry attach`";
  if (is_suspended(overview.facts)) text += "\nCtrl-Z holds its ranks until `fg` or `ferry attach`";
  const auto& ending = overview.facts.ending;
  if (ending && !ending->job_exit.reason.empty()) text += "\n" + ending->job_exit.reason;
  return text + "\n";
}

std::vector<Node> group_by_state(const std::vector<Node>& nodes) {
  std::map<std::string_view, std::pair<std::vector<std::string>, std::vector<Rank>>> groups;
  for (const Node& node : nodes) {
    auto& [names, ranks] = groups[node.state];
    names.push_back(node.name);
    ranks.insert(ranks.end(), node.ranks.begin(), node.ranks.end());
  }
  std::vector<Node> lines;
  lines.reserve(groups.size());
  for (const auto& [state, group] : groups) {
    lines.push_back({compress_hostlist(group.first), state, group.second});
  }
  return lines;
}

std::string node_lines(std::vector<Node> nodes) {
  std::erase_if(nodes, [](const Node& node) { return node.name.empty(); });
  if (nodes.size() > lines_of_single_nodes_max) nodes = group_by_state(nodes);
  std::size_t width = std::string_view("NODES").size();
  for (const Node& node : nodes) width = std::max(width, node.name.size());
  std::string text = fmt::format("{:{}}  {:8}  RANKS\n", "NODES", width, "STATE");
  for (const Node& node : nodes) {
    text += fmt::format("{:{}}  {:8}  {}\n", node.name, width, node.state,
                        node.ranks.empty() ? "-" : compress_ranges(node.ranks));
  }
  return text;
}

// Like the table, it sums up a large job: by the node whose drain takes longest, if that is long.
std::string drain_time_line(std::vector<Node> nodes) {
  const bool is_large = nodes.size() > lines_of_single_nodes_max;
  std::erase_if(nodes, [&](const Node& node) {
    return node.drain.bytes == 0 || node.is_leaving ||
           (is_large && node.drain.time < timeouts::notable_drain);
  });
  if (nodes.empty()) return "";
  if (is_large) nodes = {std::ranges::max(nodes, {}, [](const Node& it) { return it.drain.time; })};
  std::vector<std::string> parts;
  parts.reserve(nodes.size());
  for (const auto& [name, state, ranks, drain, is_leaving] : nodes) {
    parts.push_back(
        fmt::format("{} {:.1f} s ({})", name, to_seconds(drain.time), format_bytes(drain.bytes)));
  }
  return fmt::format("{}: {}\n", is_large ? "longest drain" : "time to drain",
                     fmt::join(parts, ", "));
}

std::string move_lines(const agent::Contact& job, const Overview& overview) {
  std::map<std::tuple<NodeId, NodeId, protocol::MovePhase>, std::vector<Rank>> groups;
  for (const auto& move : moves_under_way(overview)) {
    groups[{move.source, move.destination, move.phase}].push_back(move.rank);
  }
  std::string text;
  for (const auto& [key, ranks] : groups) {
    const auto& [source, destination, phase] = key;
    text += fmt::format("moving {} from {} to {}: {}\n", compress_ranges(ranks),
                        job.nodes[source].name, job.nodes[destination].name, name_of(phase));
  }
  return text;
}

// For the nodes from which ranks are leaving.
Json drains_as_json(const agent::Contact& job, const Overview& overview) {
  Json list = Json::array();
  for (NodeId node = 0; node < overview.nodes.size(); ++node) {
    const auto [sent, total, rate] = overview.nodes[node].report.drain_progress;
    if (!overview.nodes[node].in_touch || total == 0) continue;
    const double rest = static_cast<double>(total - std::min(sent, total));
    list.push_back({{"node", job.nodes[node].name},
                    {"sent_bytes", sent},
                    {"total_bytes", total},
                    {"bytes_per_second", rate},
                    {"seconds_left", rate > 0 ? Json(rest / static_cast<double>(rate)) : Json()}});
  }
  return list;
}

std::string progress_lines(const agent::Contact& job, const Overview& overview) {
  std::string text;
  for (const Json& drain : drains_as_json(job, overview)) {
    text +=
        fmt::format("moving from {}: {} of {} sent", drain.value("node", ""),
                    format_bytes(drain.at("sent_bytes")), format_bytes(drain.at("total_bytes")));
    if (const Json& left = drain.at("seconds_left"); left.is_number()) {
      text += fmt::format(" at {}/s, about {:.0f} s left",
                          format_bytes(drain.at("bytes_per_second")), left.get<double>());
    }
    text += "\n";
  }
  return text;
}

// Nodes that use the same interfaces share a line.
std::string network_lines(const agent::Contact& job, const Overview& overview) {
  std::map<std::string, std::vector<std::string>> names_by_use;
  for (NodeId node = 0; node < job.nodes.size(); ++node) {
    const auto& [messages, state] = overview.nodes[node].report.networks;
    if (!overview.nodes[node].in_touch || state.empty()) continue;
    const std::string use =
        fmt::format("messages on {}, state on {}", fmt::join(messages, ","), fmt::join(state, ","));
    names_by_use[use].push_back(job.nodes[node].name);
  }
  std::string text;
  for (const auto& [use, names] : names_by_use)
    text += fmt::format("networks of {}: {}\n", compress_hostlist(names), use);
  return text;
}

Json suspects_as_json(const agent::Contact& job, const Overview& overview) {
  Json list = Json::array();
  for (NodeId node = 0; node < overview.nodes.size(); ++node) {
    const auto& [report, in_touch] = overview.nodes[node];
    if (!in_touch || report.suspicion.empty() || report.ranks.empty()) continue;
    list.push_back({{"node", job.nodes[node].name}, {"reason", report.suspicion}});
  }
  return list;
}

std::string suspect_lines(const agent::Contact& job, const Overview& overview) {
  std::string text;
  for (const Json& suspect : suspects_as_json(job, overview)) {
    text += fmt::format("suspect: {} is slow: {}\n", suspect.value("node", ""),
                        suspect.value("reason", ""));
  }
  return text;
}

bool has_stopped_draining(const protocol::NodeStatus& view) {
  return view.in_touch && view.report.cordon == Cordon::draining && !view.report.drain_under_way;
}

std::string stopped_drain_line(const agent::Contact& job, const Overview& overview) {
  std::vector<std::string> names;
  for (NodeId node = 0; node < job.nodes.size(); ++node) {
    if (has_stopped_draining(overview.nodes[node])) names.push_back(job.nodes[node].name);
  }
  if (names.empty()) return "";
  return fmt::format(
      "the drain of {0} has stopped, and `ferry history` says why; `ferry drain {0}` tries again, "
      "and `ferry undrain {0}` lets ranks in\n",
      compress_hostlist(names));
}

std::string must_stay_on_lines(const agent::Contact& job, const Overview& overview) {
  std::map<std::string, std::vector<std::string>> names_by_reason;
  for (NodeId node = 0; node < job.nodes.size(); ++node) {
    const std::string reason = job.nodes[node].why_it_must_stay_on();
    if (!reason.empty() && overview.nodes[node].report.cordon != Cordon::open)
      names_by_reason[reason].push_back(job.nodes[node].name);
  }
  std::string text;
  for (const auto& [reason, names] : names_by_reason) {
    text += fmt::format("{} must stay on: {}\n", compress_hostlist(names), reason);
  }
  return text;
}

std::map<Rank, std::string> find_obstacles(const Overview& overview) {
  std::map<Rank, std::string> obstacles;
  for (const protocol::NodeStatus& view : overview.nodes) {
    for (const protocol::RankReport& rank : view.report.ranks) {
      if (view.in_touch && !rank.exited && !rank.obstacle.empty())
        obstacles[rank.rank] = rank.obstacle;
    }
  }
  return obstacles;
}

// Ranks whose reasons differ only in numbers share a line, with the reason of the first.
std::string obstacle_lines(const Overview& overview) {
  const auto obstacles = find_obstacles(overview);
  std::map<std::string, std::vector<Rank>> groups;
  for (const auto& [rank, obstacle] : obstacles) groups[without_digits(obstacle)].push_back(rank);
  std::string text;
  for (const auto& [kind, ranks] : groups) {
    text += fmt::format("{} {} cannot move: {}\n", ranks.size() == 1 ? "rank" : "ranks",
                        compress_ranges(ranks), obstacles.at(ranks.front()));
  }
  return text;
}

std::map<Rank, std::string> find_rdma_ports(const Overview& overview) {
  std::map<Rank, std::string> ports;
  for (const protocol::NodeStatus& view : overview.nodes) {
    for (const protocol::RankReport& rank : view.report.ranks) {
      if (view.in_touch && !rank.exited && !rank.rdma_port.empty())
        ports[rank.rank] = rank.rdma_port;
    }
  }
  return ports;
}

std::string rdma_lines(const Overview& overview) {
  std::map<std::string, std::vector<Rank>> ranks_by_port;
  for (const auto& [rank, port] : find_rdma_ports(overview)) ranks_by_port[port].push_back(rank);
  std::string text;
  for (const auto& [port, ranks] : ranks_by_port)
    text += fmt::format("RDMA on {}: {}\n", port, compress_ranges(ranks));
  return text;
}

std::string store_lines(const agent::Contact& job, const Overview& overview) {
  std::vector<std::string> lines;
  for (NodeId node = 0; node < job.nodes.size(); ++node) {
    for (const auto& [ranks, copies] : overview.nodes[node].report.stores) {
      lines.push_back(fmt::format("local files of {} {}, on {}:\n",
                                  ranks.size() == 1 ? "rank" : "ranks", compress_ranges(ranks),
                                  job.nodes[node].name));
      for (const auto& [root, path] : copies)
        lines.back() += fmt::format("  {} is in {}\n", root, path);
    }
  }
  if (lines.size() <= lines_of_single_nodes_max) return fmt::format("{}", fmt::join(lines, ""));
  return fmt::format("{} groups have their local files in stores, which --json names\n",
                     lines.size());
}

Json stores_as_json(const protocol::NodeReport& report) {
  Json list = Json::array();
  for (const auto& [ranks, copies] : report.stores) {
    Json paths = Json::object();
    for (const auto& [root, path] : copies) paths[root] = path;
    list.push_back({{"ranks", ranks}, {"copies", paths}});
  }
  return list;
}

std::string parting_line(const agent::Contact& job, const Overview& overview) {
  const std::string text = describe_need_to_part(job.nodes, summarize(overview.nodes));
  return text.empty() ? "" : text + "\n";
}

Json nodes_as_json(const agent::Contact& job, const Overview& overview) {
  Json list = Json::array();
  const std::vector<NodeId> need_parting =
      protocol::placement::find_nodes_that_need_parting(summarize(overview.nodes));
  for (const Node& node : describe_nodes(job, overview)) {
    const protocol::NodeStatus& view = overview.nodes[list.size()];
    list.push_back({{"name", node.name},
                    {"state", node.state},
                    {"pid", view.report.pid},
                    {"ranks", node.ranks},
                    {"must_stay_on", job.nodes[list.size()].why_it_must_stay_on()},
                    {"drain_stopped", has_stopped_draining(view)},
                    {"fits_only_if_parted", std::ranges::count(need_parting, list.size()) > 0},
                    {"message_interfaces", view.report.networks.messages},
                    {"state_interfaces", view.report.networks.state},
                    {"drain_bytes", node.drain.bytes},
                    {"drain_seconds", to_seconds(node.drain.time)},
                    {"stores", stores_as_json(view.report)},
                    {"in_touch", view.in_touch},
                    {"free_slots", view.report.free_slots},
                    {"free_memory_bytes", view.report.free_memory_bytes}});
  }
  for (std::size_t node = list.size(); node-- > 0;) {
    if (job.nodes[node].is_vacant()) list.erase(node);
  }
  return list;
}

Json ranks_as_json(const agent::Contact& job, const Overview& overview) {
  Json list = Json::array();
  auto obstacles = find_obstacles(overview);
  auto rdma_ports = find_rdma_ports(overview);
  for (const RankView& rank : overview.ranks) {
    const bool starting = rank_state(rank) == "starting";
    const std::string obstacle = starting ? "it has not called MPI_Init" : obstacles[list.size()];
    list.push_back({{"rank", list.size()},
                    {"node", job.nodes[rank.location.node].name},
                    {"epoch", rank.location.epoch},
                    {"pid", rank.pid},
                    {"state", rank_state(rank)},
                    {"rdma_port", rdma_ports[list.size()]},
                    {"movable", obstacle.empty()},
                    {"obstacle", obstacle}});
  }
  return list;
}

Json moves_as_json(const agent::Contact& job, const Overview& overview) {
  Json list = Json::array();
  for (const auto& move : moves_under_way(overview)) {
    list.push_back({{"rank", move.rank},
                    {"from", job.nodes[move.source].name},
                    {"to", job.nodes[move.destination].name},
                    {"phase", name_of(move.phase)}});
  }
  return list;
}

}  // namespace

std::string status_table(const agent::Contact& job, const Overview& overview) {
  return headline(job, overview) + node_lines(describe_nodes(job, overview)) +
         drain_time_line(describe_nodes(job, overview)) + network_lines(job, overview) +
         rdma_lines(overview) + store_lines(job, overview) + move_lines(job, overview) +
         progress_lines(job, overview) + obstacle_lines(overview) + parting_line(job, overview) +
         suspect_lines(job, overview) + must_stay_on_lines(job, overview) +
         stopped_drain_line(job, overview) + roll_line(job, overview);
}

std::string status_json(const agent::Contact& job, const Overview& overview) {
  Json status = {{"job", job.name},
                 {"id", agent::format_job_id(job.credentials.job)},
                 {"state", job_state(overview)},
                 {"attached", overview.attended},
                 {"node_timeout_seconds", to_seconds(overview.facts.node_timeout.length)}};
  if (const auto& ending = overview.facts.ending) {
    status["exit_status"] = ending->job_exit.exit_status;
    status["reason"] = ending->job_exit.reason;
  }
  status["nodes"] = nodes_as_json(job, overview);
  status["ranks"] = ranks_as_json(job, overview);
  status["moves"] = moves_as_json(job, overview);
  status["drains"] = drains_as_json(job, overview);
  status["suspects"] = suspects_as_json(job, overview);
  status["roll"] = roll_as_json(job, overview);
  return to_line(status);
}

}  // namespace ferry::cli
