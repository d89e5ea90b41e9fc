// The record is a log, with a line for each job that has released a host:
//   SCRIPT, and for each host of its launch HOST SUCCESSOR USER@ADDRESS PORT
// A host that has stayed is its own successor, and one that has gone without any has "-".
#include "cli/launch/released_hosts.h"

#include "agent/contact.h"
#include "base/log.h"
#include "base/text.h"
#include "cli/launch/allocation_notes.h"
#include "cli/launch/drained_nodes.h"
#include "protocol/borrow/roles.h"

namespace ferry::cli {
namespace {

constexpr const char* released_note = "released";
constexpr const char* no_successor = "-";
constexpr std::size_t words_for_host = 4;

using Successors = std::map<std::string, Host>;

Successors parse_successors(std::span<const std::string_view> words) {
  Successors successors;
  for (; words.size() >= words_for_host; words = words.subspan(words_for_host)) {
    const std::size_t at = words[2].rfind('@');
    successors[std::string(words[0])] = {
        std::string(words[1]),
        std::string(words[2].substr(0, at)),
        {std::string(words[2].substr(at + 1)), parse_number<std::uint16_t>(words[3]).value_or(0)}};
  }
  return successors;
}

// A line that lacks one of the hosts, or has a new one already, is the script's own choice.
bool is_same_line(const std::vector<Host>& hosts, const Successors& successors) {
  const auto is_listed = [&](const std::string& name) {
    return std::ranges::count(hosts, name, &Host::name) > 0;
  };
  return std::ranges::all_of(successors, [&](const auto& each) {
    const std::string& successor = each.second.name;
    return is_listed(each.first) && (successors.contains(successor) || !is_listed(successor));
  });
}

// The slots belong to the place.
void substitute(std::vector<Host>& hosts, const Successors& successors) {
  for (Host& host : hosts) {
    if (!successors.contains(host.name) || successors.at(host.name).name == host.name) continue;
    const Host& successor = successors.at(host.name);
    std::tie(host.name, host.user, host.address) =
        std::tie(successor.name, successor.user, successor.address);
  }
}

std::vector<std::string> names_after(std::vector<Host> hosts, const Successors& successors) {
  substitute(hosts, successors);
  std::vector<std::string> names;
  names.reserve(hosts.size());
  for (const Host& host : hosts) names.push_back(host.name);
  return names;
}

// A list of hosts, and what a line of the record has made of it.
using Step = std::pair<std::vector<Host>, Successors>;

// Runs that went on side by side may each have a successor for one host. Each of those has the
// other runs' files too, as they were when they left.
Result<> check_agrees(const std::vector<Step>& steps, const Successors& successors) {
  for (const auto& [hosts, followed] : steps) {
    if (!is_same_line(hosts, successors)) continue;
    const auto ones = names_after(hosts, followed);
    const auto others = names_after(hosts, successors);
    for (std::size_t i = 0; i < hosts.size(); ++i) {
      if (ones[i] == others[i] || ones[i] == hosts[i].name || others[i] == hosts[i].name ||
          ones[i] == no_successor || others[i] == no_successor)
        continue;
      return fail(
          "earlier jobs have taken the local files of {} along, to {} and {}; name the one of "
          "those that has this job's in its place",
          hosts[i].name, ones[i], others[i]);
    }
  }
  return {};
}

// The borrowed machine that has the place of `first`, or else the spare that has got its files.
std::optional<NodeId> find_successor(const protocol::JobSpec& spec, const std::string& first,
                                     const protocol::home::StoreEntries& stores) {
  if (const std::optional<NodeId> home = protocol::borrow::home_of(spec, first)) return home;
  std::set<std::string> heirs;
  for (const protocol::home::StoreEntry& store : stores) {
    if (store.first_node == first && !store.left.heir.empty()) heirs.insert(store.left.heir);
  }
  for (NodeId node = 0; node < spec.node_count() && heirs.size() == 1; ++node) {
    if (heirs.contains(spec.nodes[node].name) && std::ranges::count(spec.first_nodes, node) == 0 &&
        std::ranges::none_of(stores, [&](const auto& other) {
          return heirs.contains(other.left.heir) && other.first_node != first;
        }))
      return node;
  }
  return std::nullopt;
}

}  // namespace

// Only a standing agent keeps its port.
void note_released_hosts(const protocol::JobSpec& spec,
                         const protocol::home::StoreEntries& stores) {
  const Launcher launcher = spec.agents.launcher;
  if (spec.rejoin_config.release_command.empty() || launcher == Launcher::stand_in ||
      spec.count_replacements() == 0)
    return;
  std::string line = own_script();
  std::set<NodeId> taken;  // the places with ranks come before the spares
  for (const protocol::NodeSpec& place : spec.nodes) {
    const std::string& first = protocol::borrow::first_machine_of(place);
    if (first.empty()) continue;
    const std::optional<NodeId> home = find_successor(spec, first, stores);
    const protocol::NodeSpec now =
        home && taken.insert(*home).second ? spec.nodes[*home] : protocol::NodeSpec{no_successor};
    line += fmt::format(" {} {} {}@{} {}", first, now.name, now.user, now.address.host,
                        launcher == Launcher::none ? now.address.port : 0);
  }
  if (const Result<> noted = append_allocation_note("", released_note, line + "\n"); !noted)
    say("a later job may start on a released host: {}", noted.error().message);
}

Heirs find_successors(const protocol::JobSpec& spec, const protocol::home::StoreEntries& stores) {
  protocol::home::StoreTable table;
  table.merge(stores);
  const protocol::home::StoreEntries owed = table.owed();
  // Only then can a place go to a machine that stands for another host.
  const bool borrows = std::ranges::any_of(spec.nodes, &protocol::NodeSpec::is_vacant);
  Heirs successors;
  for (const protocol::NodeSpec& place : spec.nodes) {
    const std::string& first = protocol::borrow::first_machine_of(place);
    if (first.empty() || place.former.empty() ||
        std::ranges::count(stores, first, &protocol::home::StoreEntry::first_node) == 0 ||
        std::ranges::count(owed, first, &protocol::home::StoreEntry::first_node) > 0)
      continue;
    const std::optional<NodeId> home = find_successor(spec, first, stores);
    if (!home && borrows) continue;
    const std::string& successor = home ? spec.nodes[*home].name : place.name;
    if (successor != first) successors[first] = successor;
  }
  return successors;
}

Result<> follow_released_hosts(Nodes& nodes) {
  const std::string text = read_allocation_note("", released_note);
  const std::string cure = fmt::format(
      "to use the list of hosts as it is written, remove {}/released-nodes", agent::ferry_home());
  const std::vector<Host> written = nodes.hosts;
  std::vector<Step> steps;
  for (const std::string_view line : split(text, "\n")) {
    const std::vector<std::string_view> words = split(line, " ");
    if (words.empty() || !is_own_script(words[0])) continue;
    const Successors successors = parse_successors(std::span(words).subspan(1));
    if (!is_same_line(nodes.hosts, successors)) {
      FERRY_TRY(check_agrees(steps, successors));
      continue;
    }
    steps.emplace_back(nodes.hosts, successors);
    substitute(nodes.hosts, successors);
    for (std::vector<Host>& own : nodes.of_parts) substitute(own, successors);
  }
  for (std::size_t index = 0; index < written.size() - nodes.spares; ++index) {
    const std::string& name = written[index].name;
    if (nodes.hosts[index].name == no_successor)
      return fail(
          "an earlier job has released {}, and no host has taken its place; name another, or {}",
          name, cure);
    if (nodes.hosts[index].name != name)
      say("{} has the place and the local files of {}, which an earlier job has released; {}",
          nodes.hosts[index].name, name, cure);
  }
  const auto is_gone = [](const Host& spare) { return spare.name == no_successor; };
  nodes.spares -= std::erase_if(nodes.hosts, is_gone);
  for (std::vector<Host>& own : nodes.of_parts) std::erase_if(own, is_gone);
  return {};
}

}  // namespace ferry::cli
