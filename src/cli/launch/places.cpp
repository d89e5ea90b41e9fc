#include "cli/launch/places.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <deque>
#include <set>

#include "base/log.h"
#include "base/text.h"
#include "cli/launch/allocation_notes.h"

namespace ferry::cli {

std::vector<std::string> places_after(const protocol::JobSpec& spec,
                                      const std::map<std::string, std::string>& heirs) {
  const std::set<NodeId> first_nodes(spec.first_nodes.begin(), spec.first_nodes.end());
  std::vector<std::string> places;
  std::deque<std::string> spares;
  for (NodeId node = 0; node < spec.node_count(); ++node) {
    const std::string& name = spec.nodes[node].name;
    if (first_nodes.contains(node)) places.push_back(name);
    if (!first_nodes.contains(node) && !heirs.contains(name)) spares.push_back(name);
  }
  for (std::string& place : places) {
    if (heirs.contains(place) && std::erase(spares, heirs.at(place)) > 0) place = heirs.at(place);
  }
  for (std::string& place : places) {
    if (!heirs.contains(place) || spares.empty()) continue;
    place = spares.front();
    spares.pop_front();
  }
  std::erase_if(places, [&](const std::string& place) { return heirs.contains(place); });
  places.insert(places.end(), spares.begin(), spares.end());
  return places;
}

void note_places(const std::string& allocation, const std::vector<std::string>& nodes) {
  const Result<> noted =
      write_allocation_note(allocation, "places", fmt::format("{}\n", fmt::join(nodes, "\n")));
  if (!noted) say("the ranks of a later job may not keep their places: {}", noted.error().message);
}

std::vector<std::string> read_places(const std::string& allocation) {
  const std::string text = read_allocation_note(allocation, "places");
  const auto names = split(text, "\n");
  return {names.begin(), names.end()};
}

}  // namespace ferry::cli
