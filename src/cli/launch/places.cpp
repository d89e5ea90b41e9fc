// Jobs may run side by side, so the record is a log. Its lines are "first NODE [HEIR]",
// "spare NODE", "heir NODE [HEIR]", "refilled NODE", "contested NODE", "given-up NODE",
// "avoided NODE", "choice LIST", "lineup SPARES:LIST", "mapping NODE*RANKS,..." and "began
// SECONDS".
#include "cli/launch/places.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "agent/home/returns_directory.h"
#include "base/log.h"
#include "base/text.h"
#include "cli/launch/allocation_notes.h"
#include "cli/launch/drained_nodes.h"
#include "cli/launch/ended_steps.h"
#include "image/path_text.h"
#include "scheduler/allocation.h"
#include "scheduler/queue.h"
#include "scheduler/steps.h"

namespace ferry::cli {
namespace {

using protocol::Launcher;

void apply_line(std::string_view line, Places& places) {
  const auto words = split(line, " ");
  if (words.size() < 2) return;
  const std::string_view kind = words[0];
  const std::string node(words[1]);
  if (kind == "first") {
    places.first_nodes.insert(node);
    places.spares.erase(node);
  }
  if (kind == "spare") places.spares.insert(node);
  if (kind == "avoided") places.avoided.insert(node);
  if (kind == "refilled") places.refilled.insert(node);
  if (kind == "contested") places.contested.insert(node);
  if (kind == "given-up") {
    places.refilled.erase(node);
    places.contested.erase(node);
  }
  if (kind == "mapping") places.mappings.insert(node);
  if (kind == "began")
    places.began = std::chrono::seconds(parse_number<std::int64_t>(node).value_or(0));
  if (kind == "choice") places.choices.insert(node);
  if (kind == "lineup") places.lineups.insert(node);
  if (kind == "heir") places.heirs.erase(node);
  if (words.size() > 2) places.heirs[node] = words[2];
}

void append(const std::string& allocation, const std::string& lines) {
  if (lines.empty()) return;
  const Result<> noted = append_allocation_note(allocation, "places", lines);
  if (!noted) say("the ranks of a later job may not keep their places: {}", noted.error().message);
}

NodeNames first_nodes_of(const protocol::JobSpec& spec) {
  NodeNames names;
  for (const NodeId node : spec.first_nodes) names.insert(spec.nodes[node].name);
  return names;
}

NodeNames heirs_from_earlier_jobs(const Places& places, const protocol::JobSpec& spec) {
  Heirs heirs = places.heirs;
  for (const protocol::NodeSpec& node : spec.nodes) heirs.erase(node.name);
  NodeNames names;
  for (const auto& [node, heir] : heirs) names.insert(heir);
  return names;
}

std::vector<std::string> possible_heirs(const Places& places, const protocol::JobSpec& spec,
                                        const NodeNames& outside) {
  NodeNames taken = heirs_from_earlier_jobs(places, spec);
  taken.merge(first_nodes_of(spec));
  std::vector<std::string> unused;
  std::vector<std::string> spares;
  std::vector<std::string> idle;
  for (const protocol::NodeSpec& node : spec.nodes) {
    if (node.is_vacant() || taken.contains(node.name) || outside.contains(node.name)) continue;
    idle.push_back(node.name);
    if (!places.has_own_place(node.name)) spares.push_back(node.name);
    if (!places.first_nodes.contains(node.name)) unused.push_back(node.name);
  }
  if (!unused.empty()) return unused;
  return spares.empty() ? idle : spares;
}

std::string describe_mapping(const protocol::JobSpec& spec) {
  std::vector<std::string> runs;
  for (auto first = spec.first_nodes.begin(); first != spec.first_nodes.end();) {
    const auto next =
        std::find_if(first, spec.first_nodes.end(), [&](NodeId node) { return node != *first; });
    runs.push_back(fmt::format("{}*{}", spec.nodes[*first].name, next - first));
    first = next;
  }
  return fmt::to_string(fmt::join(runs, ","));
}

// What later launches need to know of this line, and the record lacks.
std::string describe_line(const protocol::JobSpec& spec, const LinePlaces& line,
                          const Places& places) {
  std::string lines;
  if (!line.choice.empty() && !places.choices.contains(line.choice))
    lines += fmt::format("choice {}\n", line.choice);
  if (!line.lineup.empty() && !places.lineups.contains(line.lineup))
    lines += fmt::format("lineup {}\n", line.lineup);
  if (const std::string mapping = describe_mapping(spec); !places.mappings.contains(mapping))
    lines += fmt::format("mapping {}\n", mapping);
  if (places.began != Duration()) return lines;
  if (const auto began = scheduler::ask(scheduler::start_of(spec.agents.allocation)))
    lines += fmt::format("began {}\n", *began / 1s);
  return lines;
}

// A step that looks at every node, or stages files there, takes no spare from a job beside it.
NodeNames nodes_of_running_jobs() {
  NodeNames names;
  const auto steps = scheduler::ask(scheduler::steps_of(scheduler::own_allocation()));
  if (!steps) return names;
  for (const scheduler::Step& step : steps->listed) {
    if (step.name.starts_with("ferry-") && !has_step_ended(scheduler::own_allocation(), step.name))
      names.insert(step.nodes.begin(), step.nodes.end());
  }
  return names;
}

}  // namespace

std::string Places::last_heir_of(std::string node, const NodeNames& gone) const {
  for (NodeNames seen; gone.contains(node) && heirs.contains(node) && seen.insert(node).second;)
    node = heirs.at(node);
  return node;
}

Places read_places(const std::string& allocation) {
  const std::string text = read_allocation_note(allocation, "places");
  Places places;
  for (const std::string_view line : split(text, "\n")) apply_line(line, places);
  return places;
}

NodeNames places_of_other_jobs(const protocol::JobSpec& spec) {
  const Places places = read_places(spec.agents.allocation);
  NodeNames names = heirs_from_earlier_jobs(places, spec);
  std::ranges::set_difference(places.first_nodes, places.spares, std::inserter(names, names.end()));
  for (const std::string& node : first_nodes_of(spec)) names.erase(node);
  return names;
}

std::vector<NodeId> nodes_with_own_place(const protocol::JobSpec& spec) {
  const Places places = read_places(spec.agents.allocation);
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < spec.node_count(); ++node) {
    if (places.has_own_place(spec.nodes[node].name)) nodes.push_back(node);
  }
  return nodes;
}

void name_possible_heirs(const protocol::JobSpec& spec, const NodeNames& outside,
                         protocol::home::Gather& question) {
  if (spec.agents.launcher == Launcher::ssh || spec.agents.launcher == Launcher::none) {
    if (!spec.first_nodes.empty()) question.heirs = possible_heirs({}, spec, outside);
    const NodeNames old = former_holders_of(first_nodes_of(spec));
    const auto is_old = [&](const std::string& heir) { return old.contains(heir); };
    if (!old.empty() && std::ranges::all_of(question.heirs, is_old)) {
      // Not a timeout: the earliest time, since an heir's files of any age may be the script's.
      question.allocation_began = Duration(1);
    }
  }
  if (spec.agents.launcher != Launcher::slurm) return;
  const Places places = read_places(spec.agents.allocation);
  question.heirs = possible_heirs(places, spec, outside);
  question.allocation_began = places.began;
}

void note_launch(const protocol::JobSpec& spec, const LinePlaces& line) {
  note_launch_on_heirs(spec, line.heirs_of_drained);
  if (spec.agents.launcher != Launcher::slurm) return;
  Places places = read_places(spec.agents.allocation);
  const NodeNames gone = gone_node_names();
  NodeNames first_nodes = first_nodes_of(spec);
  std::string lines = describe_line(spec, line, places);
  for (const std::string& node : first_nodes) {
    if (places.refilled.contains(node) || places.contested.contains(node))
      lines += fmt::format("given-up {}\n", node);  // it is back
    if (places.heirs.contains(node)) lines += fmt::format("heir {}\n", node);
  }
  for (const auto& [node, substitute] : line.substitutes) {
    if (!first_nodes.contains(substitute) || places.last_heir_of(node, gone) == substitute)
      continue;
    lines += fmt::format("first {} {}\n", node, substitute);
    places.heirs[node] = substitute;
  }
  for (const std::string& node : gone) first_nodes.erase(places.last_heir_of(node, gone));
  const NodeNames spares_beside = line.is_step_on_each_node ? nodes_of_running_jobs() : NodeNames();
  for (const std::string& node : first_nodes) {
    if (places.has_own_place(node)) continue;
    lines += fmt::format("first {}\n", node);
    if (spares_beside.contains(node)) lines += fmt::format("spare {}\n", node);
  }
  for (const protocol::NodeSpec& node : std::span(spec.nodes).last(line.spares)) {
    if (places.has_own_place(node.name)) lines += fmt::format("spare {}\n", node.name);
  }
  append(spec.agents.allocation, lines);
}

void note_avoided(const std::string& allocation, const Heirs& nodes) {
  std::string lines;
  for (const auto& [node, heir] : nodes)
    lines += fmt::format("avoided {0}\nheir {0} {1}\n", node, heir);
  append(allocation, lines);
}

void note_homecoming(const protocol::AgentOptions& agents, const protocol::home::Verdict& verdict,
                     const std::vector<std::string>& chosen) {
  note_heirs_of_drained(agents, verdict);
  if (agents.launcher != Launcher::slurm) return;
  std::string lines;
  for (const auto& [node, heir] : verdict.heirs) {
    lines += fmt::format("heir {} {}\n", node, heir);
    if (verdict.contested.contains(node)) lines += fmt::format("contested {}\n", node);
    if (std::ranges::count(chosen, heir) > 0) lines += fmt::format("spare {}\n", heir);
  }
  append(agents.allocation, lines);
}

// Any file of the user's in /tmp travels too, and is no reason to refuse a later job.
void note_refilled_nodes(const protocol::JobSpec& spec,
                         const protocol::home::StoreEntries& stores) {
  if (spec.agents.launcher != Launcher::slurm) return;
  const std::vector<std::string> directories = agent::home::directories_of(spec);
  std::set<std::string> lines;
  for (const protocol::home::StoreEntry& store : stores) {
    if (!store.was_used || store.is_whole_copy()) continue;
    const auto is_in_root = [&](const std::string& directory) {
      return image::is_within(directory, store.path.substr(0, store.path.rfind('/')));
    };
    if (std::ranges::any_of(directories, is_in_root))
      lines.insert(fmt::format("refilled {}\n", store.first_node));
  }
  append(spec.agents.allocation, fmt::to_string(fmt::join(lines, "")));
}

void note_given_up(const std::string& allocation, const std::vector<std::string>& nodes) {
  const Places places = read_places(allocation);
  for (const std::string& node : nodes) {
    if (places.refilled.contains(node) || places.contested.contains(node))
      append(allocation, fmt::format("given-up {}\n", node));
  }
}

NodeNames gone_node_names() {
  const std::vector<std::string> gone = scheduler::gone_nodes();
  NodeNames names = read_places(scheduler::own_allocation()).avoided;
  names.insert(gone.begin(), gone.end());
  return names;
}

}  // namespace ferry::cli
