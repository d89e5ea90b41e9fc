#include "cli/launch/substitutes.h"

#include <fmt/format.h>

#include <algorithm>

namespace ferry::cli {
namespace {

void rename(Host& host, const std::string& name) {
  host.name = host.address.host = name;
}

class Filling {
 public:
  Filling(const std::vector<Host>& hosts, std::size_t spares, const Places& places,
          const NodeNames& gone, const NodeNames& excluded)
      : hosts_(hosts), places_(places), gone_(gone), occupants_(hosts.size() - spares) {
    for (const Host& host : hosts) index_.emplace(host.name, index_.size());
    for (std::size_t place = 0; place < occupants_.size(); ++place) {
      if (!gone.contains(hosts[place].name)) occupants_[place] = hosts[place].name;
    }
    for (const std::size_t place : vacant_places()) {
      const std::string heir = places.last_heir_of(hosts[place].name, gone);
      if (!excluded.contains(heir) && can_move(heir)) move(heir, place);
    }
    for (const std::string& node : gone) heirs_.insert(places.last_heir_of(node, gone));
    for (const std::size_t place : vacant_places()) {
      if (const std::string spare = find_spare(place); !spare.empty()) move(spare, place);
    }
  }

  std::vector<Vacancy> vacancies() const {
    std::vector<Vacancy> all;
    for (std::size_t place = 0; place < occupants_.size(); ++place) {
      if (occupants_[place] != hosts_[place].name) all.push_back(describe(place));
    }
    return all;
  }

 private:
  bool has_had_ranks(std::size_t place) const {
    return places_.first_nodes.contains(hosts_[place].name);
  }

  // Those that have had ranks come first.
  std::vector<std::size_t> vacant_places() const {
    std::vector<std::size_t> vacant;
    for (std::size_t place = 0; place < occupants_.size(); ++place) {
      if (occupants_[place].empty()) vacant.push_back(place);
    }
    std::ranges::stable_partition(vacant, [&](std::size_t place) { return has_had_ranks(place); });
    return vacant;
  }

  bool has_place_in_line(const std::string& node) const {
    return index_.contains(node) && index_.at(node) < occupants_.size();
  }

  bool can_move(const std::string& node) const {
    return !gone_.contains(node) && !moved_.contains(node) &&
           !(has_place_in_line(node) && places_.has_own_place(node));
  }

  void move(const std::string& node, std::size_t place) {
    if (has_place_in_line(node)) occupants_[index_.at(node)].clear();
    occupants_[place] = node;
    moved_.insert(node);
  }

  // A line without --spares may still have later nodes that no job has used.
  std::string find_spare(std::size_t place) const {
    const auto is_free = [&](const Host& host) { return can_move(host.name); };
    const auto is_unused = [&](const Host& host) {
      return is_free(host) && !heirs_.contains(host.name) && !places_.has_own_place(host.name);
    };
    const auto spares = std::span(hosts_).subspan(occupants_.size());
    if (const auto spare = std::ranges::find_if(spares, is_unused); spare != spares.end())
      return spare->name;
    for (std::size_t later = occupants_.size() - 1; later > place && has_had_ranks(place);
         --later) {
      if (is_unused(hosts_[later])) return hosts_[later].name;
    }
    const auto spare = std::ranges::find_if(spares, is_free);
    return spare != spares.end() ? spare->name : "";
  }

  Vacancy describe(std::size_t place) const {
    const std::string& node = hosts_[place].name;
    const std::string& substitute = occupants_[place];
    Vacancy vacancy{node, substitute,
                    hosts_[index_.contains(substitute) ? index_.at(substitute) : place].slots};
    const std::string heir = places_.last_heir_of(node, gone_);
    if (!has_had_ranks(place) || heir == substitute) return vacancy;
    vacancy.trouble = fmt::format(
        "any local files that earlier jobs had on {} {} {}; {}", node,
        gone_.contains(heir) ? "have left the allocation with" : "are among other ranks' on", heir,
        substitute.empty() ? "no spare is left for its place, so ranks may start beside the files "
                             "of other ranks"
                           : substitute + " takes its place without them");
    if (gone_.contains(heir) && places_.refilled.contains(heir)) vacancy.refilled_node = heir;
    return vacancy;
  }

  const std::vector<Host>& hosts_;
  const Places& places_;
  const NodeNames& gone_;
  std::map<std::string, std::size_t> index_;  // of `hosts_`
  std::vector<std::string> occupants_;        // of each place that is no spare's; empty if vacant
  NodeNames moved_;
  NodeNames heirs_;  // also of nodes that the line does not name
};

}  // namespace

std::vector<Host> with_missing_hosts(std::vector<Host> list, std::span<const Host> allocated) {
  const std::optional<std::uint32_t> slots = list.front().slots;
  const bool is_uniform = std::ranges::count(list, slots, &Host::slots) == std::ssize(list);
  const std::vector<HostNaming> turns = list.front().namings;
  const bool goes_round = is_uniform && list.size() > 1 && turns.size() > 1 &&
                          turns[1].place == turns[0].place + list.size();
  auto next = list.begin();
  for (const Host& host : allocated) {
    auto found = std::ranges::find(list, host.name, &Host::name);
    if (found == list.end()) {
      found = list.insert(
          next,
          {.name = host.name, .address = host.address, .slots = is_uniform ? slots : host.slots});
      found->namings = (found == list.begin() ? found + 1 : found - 1)->namings;
    }
    next = found + 1;
  }
  if (goes_round) return list;  // as "a,b,a,b": an added host has a turn beside its neighbour's
  for (Host& host : list) host.namings.clear();  // the added hosts have no turns among them
  return list;
}

std::vector<Vacancy> fill_vacancies(std::vector<Host>& hosts, std::size_t& spares,
                                    const Places& places, const NodeNames& gone,
                                    const NodeNames& excluded) {
  std::vector<Vacancy> vacancies = Filling(hosts, spares, places, gone, excluded).vacancies();
  const std::size_t filled =
      hosts.size() - spares - std::ranges::count(vacancies, "", &Vacancy::substitute);
  follow_vacancies(hosts, vacancies, gone);
  spares = hosts.size() - filled;
  return vacancies;
}

void follow_vacancies(std::vector<Host>& list, std::span<const Vacancy> vacancies,
                      const NodeNames& gone) {
  Heirs substitutes;
  NodeNames absent = gone;
  for (const Vacancy& vacancy : vacancies) {
    if (vacancy.substitute.empty() || std::ranges::count(list, vacancy.node, &Host::name) == 0)
      continue;
    substitutes[vacancy.node] = vacancy.substitute;
    absent.insert(vacancy.substitute);
  }
  std::vector<Host> result;
  for (const Host& host : list) {
    if (substitutes.contains(host.name)) {
      rename(result.emplace_back(host), substitutes[host.name]);
    } else if (!absent.contains(host.name)) {
      result.push_back(host);
    }
  }
  if (!result.empty()) list = std::move(result);
}

}  // namespace ferry::cli
