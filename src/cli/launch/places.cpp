#include "cli/launch/places.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/log.h"
#include "base/text.h"
#include "cli/launch/allocation_notes.h"

namespace ferry::cli {

Places places_of(const protocol::JobSpec& spec, Heirs heirs) {
  const std::set<NodeId> first_nodes(spec.first_nodes.begin(), spec.first_nodes.end());
  Places places{.heirs = std::move(heirs)};
  for (NodeId node = 0; node < spec.node_count(); ++node) {
    auto& names = first_nodes.contains(node) ? places.first_nodes : places.spares;
    names.push_back(spec.nodes[node].name);
  }
  return places;
}

std::vector<std::string> order_without(Places places, const std::vector<std::string>& gone) {
  const auto is_gone = [&](const std::string& name) { return std::ranges::count(gone, name) > 0; };
  std::vector<std::string> order = std::move(places.first_nodes);
  std::vector<std::string>& spares = places.spares;
  std::erase_if(spares, is_gone);
  for (std::string& place : order) {
    if (is_gone(place) && std::erase(spares, places.heirs[place]) > 0) place = places.heirs[place];
  }
  for (std::string& place : order) {
    if (!is_gone(place) || spares.empty()) continue;
    place = spares.front();
    spares.erase(spares.begin());
  }
  std::erase_if(order, is_gone);
  order.insert(order.end(), spares.begin(), spares.end());
  return order;
}

// Each line is "first NODE [HEIR]" or "spare NODE".
void note_places(const std::string& allocation, const Places& places) {
  std::string text;
  for (const std::string& node : places.first_nodes) {
    const auto heir = places.heirs.find(node);
    text += fmt::format("first {} {}\n", node, heir == places.heirs.end() ? "" : heir->second);
  }
  for (const std::string& node : places.spares) text += fmt::format("spare {}\n", node);
  const Result<> noted = write_allocation_note(allocation, "places", text);
  if (!noted) say("the ranks of a later job may not keep their places: {}", noted.error().message);
}

Places read_places(const std::string& allocation) {
  const std::string text = read_allocation_note(allocation, "places");
  Places places;
  for (const std::string_view line : split(text, "\n")) {
    const auto words = split(line, " ");
    if (words.size() < 2) continue;
    (words[0] == "first" ? places.first_nodes : places.spares).emplace_back(words[1]);
    if (words.size() > 2) places.heirs.emplace(words[1], words[2]);
  }
  return places;
}

}  // namespace ferry::cli
