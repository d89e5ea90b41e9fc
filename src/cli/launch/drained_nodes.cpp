// The record is a log, one for each Slurm allocation and one for all other jobs. Its lines are:
//   empty NODE HEIR SCRIPT     it was drained, and no file has left it; HEIR is "-" for a spare
//   wanted NODE HEIR SCRIPT    likewise, and Slurm had it out of service
//   at NODE HOST PORT          where either of those has had its agent
//   away NODE HOST PORT JOB    it was drained, and files have left it
//   heir NODE HEIR             those have all got their names on HEIR
//   gone NODE JOB              and that job will bring none back, since `--gone` has named NODE
//   moved NODE HEIR DIRECTORY  a job from that working directory has begun on HEIR in its place
//   replaced HEIR MACHINE      that heir's place and files have gone to another machine
//   back NODE                  a job has had it since
#include "cli/launch/drained_nodes.h"

#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <ranges>

#include "agent/home/returns_directory.h"
#include "base/log.h"
#include "base/text.h"
#include "base/timeouts/home.h"
#include "cli/launch/allocation_notes.h"
#include "cli/launch/left_files.h"
#include "cli/launch/own_host.h"
#include "image/local/in_time.h"
#include "image/proc.h"
#include "net/callee_state.h"
#include "net/socket.h"
#include "protocol/home/store_life.h"
#include "scheduler/allocation.h"
#include "scheduler/cluster.h"
#include "scheduler/steps.h"

namespace ferry::cli {
namespace {

constexpr const char* no_allocation = "";

struct DrainedNode {
  std::string kind;
  std::string heir;
  std::string script;
  protocol::Address address;
  JobId job = 0;
  bool is_gone = false;
};

struct DrainRecord {
  std::map<std::string, DrainedNode> nodes;
  Heirs moved;       // for this working directory
  Heirs last_heirs;  // even of the nodes that are back
  NodeNames with_left_files;
  std::map<std::string, NodeNames> holders;  // all that have had each place of `moved`
  // Since a job last had the node.
  std::map<std::string, std::set<JobId>> jobs_that_left;
  std::map<std::string, NodeNames> all_heirs;
};

// Its start tells it from a later process with the same pid.
std::string identify_process(pid_t pid) {
  const std::string stat = image::read_proc(pid, "stat").value_or("");
  const auto fields = split(std::string_view(stat).substr(stat.rfind(')') + 1), " ");
  constexpr std::size_t start_time = 19;
  return fmt::format("{}.{}", pid, fields.size() > start_time ? fields[start_time] : "");
}

std::string own_directory_digest() {
  std::error_code error;
  return std::to_string(hash_value(std::filesystem::current_path(error)));
}

void append_drains(const std::string& name, const std::string& lines) {
  if (lines.empty()) return;
  const Result<> noted = append_allocation_note(name, "drained", lines);
  if (!noted) say("a later job may start on drained nodes: {}", noted.error().message);
}

void replace_heir(DrainRecord& record, const std::string& heir, const std::string& machine) {
  for (auto& [name, node] : record.nodes) {
    if (node.heir == heir) node.heir = machine;
  }
  for (auto& [name, last] : record.moved) {
    if (last == heir) last = machine;
  }
  record.last_heirs[heir] = machine;
}

DrainRecord read_drains(const std::string& name) {
  DrainRecord record{.with_left_files = nodes_with_left_files(name)};
  const std::string text = read_allocation_note(name, "drained");
  const std::string directory = own_directory_digest();
  for (const std::string_view line : split(text, "\n")) {
    const auto fields = split(line, " ");
    const std::vector<std::string> words(fields.begin(), fields.end());
    if (words.size() == 2 && words[0] == "back") {
      record.nodes.erase(words[1]);
      // Launches from here would still follow one of its heirs.
      if (record.moved.contains(words[1]) && record.all_heirs[words[1]].size() > 1) continue;
      record.jobs_that_left.erase(words[1]);
      record.all_heirs.erase(words[1]);
    }
    if (words.size() >= 3 && (words[0] == "heir" || words[0] == "empty" || words[0] == "wanted"))
      record.last_heirs[words[1]] = words[2];
    if (words.size() == 3 && words[0] == "heir" && record.nodes.contains(words[1]))
      record.all_heirs[words[1]].insert(record.nodes[words[1]].heir = words[2]);
    if (words.size() == 3 && words[0] == "gone" && record.nodes.contains(words[1])) {
      DrainedNode& node = record.nodes[words[1]];
      node.is_gone |= std::to_string(node.job) == words[2] && !node.heir.empty();
    }
    if (words.size() == 4 && words[0] == "moved" && words[3] == directory) {
      record.holders[words[1]].insert({words[1], words[2]});
      record.moved[words[1]] = words[2];
    }
    if (words.size() == 3 && words[0] == "replaced") replace_heir(record, words[1], words[2]);
    if (words.size() == 4 && (words[0] == "empty" || words[0] == "wanted"))
      record.nodes[words[1]] = {words[0], words[2] == "-" ? "" : words[2], words[3]};
    if (words.size() == 4 && words[0] == "at" && record.nodes.contains(words[1]))
      record.nodes[words[1]].address = {words[2],
                                        parse_number<std::uint16_t>(words[3]).value_or(0)};
    if (words.size() == 5 && words[0] == "away") {
      record.nodes[words[1]] = {
          .kind = words[0],
          .address = {words[2], parse_number<std::uint16_t>(words[3]).value_or(0)},
          .job = parse_number<JobId>(words[4]).value_or(0)};
      record.jobs_that_left[words[1]].insert(record.nodes[words[1]].job);
    }
  }
  return record;
}

NodeNames out_of_service(const std::vector<std::string>& names) {
  NodeNames found;
  if (names.empty()) return found;
  const auto states = scheduler::ask(scheduler::states_of(names));
  for (const auto& [name, state] : states.value_or(scheduler::ByNode<scheduler::NodeState>())) {
    if (!state.in_service) found.insert(name);
  }
  return found;
}

// It has then been repaired. Outside Slurm, such a node rejoins its job.
bool has_rebooted(const std::string& name, Launcher launcher) {
  if (launcher != Launcher::slurm) return false;
  protocol::JobSpec alone{.nodes = {{name}}};
  alone.agents.allocation = scheduler::own_allocation();
  return scheduler::has_rebooted_node(alone).value_or(false);
}

// Once `ferry recover` has brought them home, the heir's are no longer the ones that count.
protocol::home::StoreEntries stores_named_on_heir(const std::string& name,
                                                  const DrainedNode& node) {
  if (node.kind != "away" || node.heir.empty()) return {};
  const auto stores =
      image::local::in_time([job = node.job] { return agent::home::read_stores(job); });
  protocol::home::StoreEntries owed = stores ? stores->owed() : protocol::home::StoreEntries();
  std::erase_if(owed, [&](const auto& store) { return store.first_node != name; });
  return owed;
}

// Such a node bars no launch, although it lacks the files that its job has added.
bool lacks_only_new_files(const protocol::home::StoreEntries& owed) {
  return !owed.empty() && std::ranges::none_of(owed, protocol::home::outdates_first_node) &&
         std::ranges::none_of(owed, protocol::home::awaits_only_seal);
}

// A refusal shows that the node's kernel runs, but a standing agent must itself answer.
NodeNames find_silent(const std::map<std::string, protocol::Address>& nodes, Launcher launcher) {
  net::Loop loop;
  NodeNames silent;
  std::size_t awaited = nodes.size();
  std::vector<net::Pending> calls;
  calls.reserve(nodes.size());
  for (const auto& node : nodes) {
    calls.push_back(net::connect_to(loop, node.second, timeouts::home_dial, [&](Result<Fd> socket) {
      if (!socket && (launcher == Launcher::none || !net::is_refusal(socket.error())))
        silent.insert(node.first);
      if (--awaited == 0) loop.stop();
    }));
  }
  while (awaited > 0) loop.run();
  return silent;
}

// Those of `candidates` that no rank may start on, each with its heir or with none.
Heirs find_closed(const DrainRecord& record, const NodeNames& candidates, Launcher launcher) {
  NodeNames closed;
  std::vector<std::string> wanted;
  std::map<std::string, protocol::Address> away;
  for (const auto& [name, node] : record.nodes) {
    if (!candidates.contains(name)) continue;
    if (node.kind == "empty" && is_own_script(node.script) && !has_rebooted(name, launcher)) {
      if (record.with_left_files.contains(name))
        away[name] = node.address;
      else
        closed.insert(name);
    }
    if (node.kind == "wanted") wanted.push_back(name);
    const protocol::home::StoreEntries owed = stores_named_on_heir(name, node);
    if (launcher != Launcher::slurm && (node.is_gone || lacks_only_new_files(owed))) {
      closed.insert(name);
    } else if (!owed.empty()) {
      away[name] = node.address;
    }
  }
  closed.merge(out_of_service(wanted));
  closed.merge(find_silent(away, launcher));
  Heirs heirs;
  for (const std::string& name : closed) heirs[name] = record.nodes.at(name).heir;
  return heirs;
}

// Each such heir has the other jobs' files too, as they were when they left.
Result<> check_has_one_heir(const DrainRecord& record, const std::string& node) {
  const auto heirs = record.all_heirs.find(node);
  const auto jobs = record.jobs_that_left.find(node);
  if (heirs == record.all_heirs.end() || heirs->second.size() < 2 ||
      jobs == record.jobs_that_left.end() || jobs->second.size() < 2)
    return {};
  return fail(
      "several jobs have taken the local files of {} along, to {}; name the one of those that has "
      "this job's in its place",
      node, fmt::join(heirs->second, " and "));
}

bool have_files_left(const protocol::NodeSpec& node, const protocol::home::StoreEntries& stores) {
  return std::ranges::any_of(stores, [&](const protocol::home::StoreEntry& store) {
    return store.first_node == node.name && store.was_used && !store.held_nothing &&
           !store.is_whole_copy();
  });
}

// The slots belong to the place.
void exchange_hosts(std::vector<Host>& list, Host one, Host other) {
  for (Host& host : list) {
    if (host.name != one.name && host.name != other.name) continue;
    const Host& machine = host.name == one.name ? other : one;
    std::tie(host.name, host.user, host.address) =
        std::tie(machine.name, machine.user, machine.address);
  }
}

}  // namespace

std::string drain_record_of(const protocol::AgentOptions& agents) {
  return agents.launcher == Launcher::slurm ? agents.allocation : no_allocation;
}

std::vector<std::string> machines_before(const std::string& name, std::string node,
                                         const std::string& heir) {
  const Heirs heirs = read_drains(name).last_heirs;
  std::vector<std::string> machines;
  while (node != heir && std::ranges::count(machines, node) == 0) {
    machines.push_back(node);
    if (heirs.contains(node)) node = heirs.at(node);
  }
  return machines;
}

std::string own_script() {
  if (scheduler::in_allocation()) return scheduler::own_allocation();
  return identify_process(getsid(0)) + "," + identify_process(getppid());
}

bool is_own_script(std::string_view script) {
  const std::string own = own_script();
  const auto marks = split(script, ",");
  return std::ranges::find_first_of(marks, split(own, ",")) != marks.end();
}

void DrainedNodes::add(const protocol::history::Event& event) {
  using Kind = protocol::history::Note::Kind;
  if (const auto* note = std::get_if<protocol::history::Note>(&event.content)) {
    if (note->kind == Kind::drained) drained_.insert(event.node);
    if (note->kind == Kind::reopened || note->kind == Kind::rejoined) drained_.erase(event.node);
  } else if (const auto& move = std::get<protocol::move::Outcome>(event.content); move.arrived()) {
    moved_[move.rank] = std::max(moved_[move.rank], std::pair(move.epoch, move.destination));
  }
}

// The script may work on the files of its own host, so that keeps its ranks.
std::set<NodeId> DrainedNodes::nodes_to_record(const protocol::JobSpec& spec) const {
  if (drained_.empty() || spec.agents.launcher == Launcher::stand_in) return {};
  const bool is_slurms = spec.agents.launcher == Launcher::slurm;
  // Its nodes return, or are relieved, in other allocations.
  if (is_slurms && (spec.rejoin_config.automatic || spec.rejoin_config.borrows)) return {};
  std::set<NodeId> nodes = drained_;
  for (const NodeId node : nodes_on_this_host(spec.nodes)) nodes.erase(node);
  const NodeNames needed = is_slurms ? places_of_other_jobs(spec) : NodeNames();
  std::erase_if(nodes, [&](NodeId node) {
    return needed.contains(spec.nodes.at(node).name) || !spec.nodes.at(node).former.empty();
  });
  return nodes;
}

void DrainedNodes::record_files_away(const protocol::JobSpec& spec,
                                     const protocol::home::StoreEntries& stores) const {
  std::string lines;
  for (const NodeId id : nodes_to_record(spec)) {
    const protocol::NodeSpec& node = spec.nodes[id];
    if (have_files_left(node, stores))
      lines += fmt::format("away {} {} {} {}\n", node.name, node.address.host, node.address.port,
                           spec.id);
  }
  append_drains(drain_record_of(spec.agents), lines);
}

void DrainedNodes::record_empty_nodes(const protocol::JobSpec& spec,
                                      const protocol::home::StoreEntries& stores) const {
  std::set<NodeId> nodes = nodes_to_record(spec);
  std::erase_if(nodes, [&](NodeId node) { return have_files_left(spec.nodes[node], stores); });
  if (nodes.empty()) return;
  std::vector<std::string> names;
  names.reserve(nodes.size());
  for (const NodeId node : nodes) names.push_back(spec.nodes[node].name);
  const NodeNames wanted =
      spec.agents.launcher == Launcher::slurm ? out_of_service(names) : NodeNames();
  std::map<NodeId, std::set<NodeId>> last_nodes;  // by first node
  for (Rank rank = 0; rank < spec.rank_count(); ++rank) {
    const NodeId first = spec.first_nodes[rank];
    last_nodes[first].insert(moved_.contains(rank) ? moved_.at(rank).second : first);
  }
  std::string lines;
  for (const NodeId id : nodes) {
    const std::string& name = spec.nodes[id].name;
    std::string heir = "-";
    if (last_nodes.contains(id)) {
      const NodeId last = *last_nodes.at(id).begin();
      if (last_nodes.at(id).size() > 1 || last_nodes.contains(last)) continue;  // it is no spare
      heir = spec.nodes.at(last).name;
    }
    lines += fmt::format("{} {} {} {}\n", wanted.contains(name) ? "wanted" : "empty", name, heir,
                         own_script());
    const protocol::Address& address = spec.nodes[id].address;
    lines += fmt::format("at {} {} {}\n", name, address.host, address.port);
  }
  append_drains(drain_record_of(spec.agents), lines);
}

void note_heirs_of_drained(const protocol::AgentOptions& agents,
                           const protocol::home::Verdict& verdict) {
  if (agents.launcher == Launcher::stand_in) return;
  std::string lines;
  for (const auto& [node, heir] : verdict.heirs) {
    if (!verdict.contested.contains(node)) lines += fmt::format("heir {} {}\n", node, heir);
  }
  append_drains(drain_record_of(agents), lines);
}

void note_replaced_heirs(const Heirs& successors) {
  if (successors.empty()) return;
  const Heirs heirs = read_drains(no_allocation).last_heirs;
  std::string lines;
  for (const auto& [machine, successor] : successors) {
    if (std::ranges::count(heirs | std::views::values, machine) > 0)
      lines += fmt::format("replaced {} {}\n", machine, successor);
  }
  append_drains(no_allocation, lines);
}

NodeNames former_holders_of(const NodeNames& first_nodes) {
  DrainRecord record = read_drains(no_allocation);
  NodeNames former;
  for (const auto& [place, holder] : record.moved) {
    if (first_nodes.contains(holder)) former.merge(record.holders[place]);
  }
  for (const auto& [place, holder] : record.moved) former.erase(holder);
  return former;
}

void note_gone_hosts(const protocol::AgentOptions& agents, JobId job,
                     const std::vector<std::string>& nodes) {
  if (agents.launcher == Launcher::stand_in || agents.launcher == Launcher::slurm) return;
  std::string lines;
  for (const std::string& node : nodes) lines += fmt::format("gone {} {}\n", node, job);
  append_drains(no_allocation, lines);
}

void avoid_drained_nodes_of_allocation() {
  const std::string allocation = scheduler::own_allocation();
  const DrainRecord record = read_drains(allocation);
  if (record.nodes.empty()) return;
  const NodeNames gone = gone_node_names();
  NodeNames candidates;
  for (const auto& [name, node] : record.nodes) {
    if (!gone.contains(name)) candidates.insert(name);
  }
  note_avoided(allocation, find_closed(record, candidates, Launcher::slurm));
}

Result<> avoid_drained_hosts(Nodes& nodes) {
  DrainRecord record = read_drains(no_allocation);
  if (nodes.spares == 0)
    std::erase_if(record.nodes, [](const auto& node) { return !node.second.is_gone; });
  if (record.nodes.empty() && record.moved.empty()) return {};
  NodeNames listed;
  for (const Host& host : nodes.hosts) listed.insert(host.name);
  const Heirs closed = find_closed(record, listed, nodes.launcher);
  const std::span<Host> spares = std::span(nodes.hosts).last(nodes.spares);
  for (const Host& host : std::span(nodes.hosts).first(nodes.hosts.size() - nodes.spares)) {
    const std::string place = host.name;
    std::string heir = record.moved.contains(place) ? record.moved.at(place) : place;
    if (heir != place) FERRY_TRY(check_has_one_heir(record, place));
    for (NodeNames seen; closed.contains(heir) && seen.insert(heir).second;) {
      FERRY_TRY(check_has_one_heir(record, heir));
      // One that was drained as an idle spare still has the newest files.
      if (closed.at(heir).empty() && heir != place) break;
      heir = closed.at(heir);
    }
    if (heir == place && record.moved.contains(place)) nodes.heirs_of_drained[place] = place;
    const auto spare = std::ranges::find(spares, heir, &Host::name);
    if (spare == spares.end()) {
      if (heir != place && !heir.empty() && std::ranges::count(nodes.hosts, heir, &Host::name) == 0)
        say("{1} has newer local files of {0}'s ranks, which start on {0} since {1} is none of "
            "this job's spares",
            place, heir);
      continue;
    }
    for (std::vector<Host>& own : nodes.of_parts) {
      exchange_hosts(own, host, *spare);
    }
    exchange_hosts(nodes.hosts, host, *spare);
    nodes.heirs_of_drained[place] = heir;
  }
  NodeNames left_out;
  std::map<std::string, protocol::Address> unproven;
  for (const Host& spare : spares) {
    const bool is_closed = closed.contains(spare.name);
    const bool has_lost_place = nodes.heirs_of_drained.contains(spare.name);
    if (!is_closed && !(has_lost_place && record.nodes.contains(spare.name))) continue;
    const DrainedNode& node = record.nodes.at(spare.name);
    if (is_closed && node.kind == "away")
      left_out.insert(spare.name);
    else
      unproven[spare.name] = node.address;
  }
  left_out.merge(find_silent(unproven, nodes.launcher));
  const auto is_left_out = [&](const Host& host) { return left_out.contains(host.name); };
  nodes.spares -= std::erase_if(nodes.hosts, is_left_out);
  for (std::vector<Host>& own : nodes.of_parts) {
    if (!std::ranges::all_of(own, is_left_out)) std::erase_if(own, is_left_out);
  }
  return {};
}

void note_launch_on_heirs(const protocol::JobSpec& spec, const Heirs& substitutes) {
  if (spec.agents.launcher == Launcher::stand_in) return;
  const std::string name = drain_record_of(spec.agents);
  const DrainRecord record = read_drains(name);
  std::string lines;
  for (const protocol::NodeSpec& node : spec.nodes) {
    if (record.nodes.contains(node.name)) lines += fmt::format("back {}\n", node.name);
  }
  for (const auto& [node, heir] : substitutes) {
    if (!record.moved.contains(node) || record.moved.at(node) != heir)
      lines += fmt::format("moved {} {} {}\n", node, heir, own_directory_digest());
  }
  append_drains(name, lines);
}

}  // namespace ferry::cli
