#include "agent/hosting/cpu_places.h"

#include <map>
#include <set>

namespace ferry::agent {
namespace {

using protocol::Binding;
using Cpus = std::span<const Cpu>;

std::size_t count_objects(CpuLevel level, Cpus cpus) {
  return split_by(level, cpus).size();
}

// Hands out a node's units to one rank after another.
class UnitPool {
 public:
  UnitPool(const Binding& binding, const CpuTopology& topology)
      : binding_(binding),
        topology_(topology),
        turns_(split_by(binding.map_by, topology)),
        free_(split_by(binding.unit, topology)) {}

  bool has_enough() const { return free_.size() >= binding_.units_per_rank; }

  CpuPlace take_next() {
    const Cpus turn = turns_[taken_++ / binding_.ranks_per_turn % turns_.size()];
    const Cpu* start = binding_.bind_to < binding_.map_by ? &emptiest_target(turn) : turn.data();
    CpuPlace place;
    std::set<int> targets;
    for (std::uint32_t count = 0; count < binding_.units_per_rank; ++count) {
      const Cpus unit = take_unit_from(start);
      place.own.insert(place.own.end(), unit.begin(), unit.end());
      targets.insert(unit.front().object(binding_.bind_to));
    }
    for (const int target : targets) ++ranks_on_[target];
    for (const Cpu& cpu : topology_) {
      if (targets.contains(cpu.object(binding_.bind_to))) place.bound.push_back(cpu.number());
    }
    std::ranges::sort(place.bound);
    return place;
  }

 private:
  const Cpu& emptiest_target(Cpus within) {
    const auto targets = split_by(std::max(binding_.bind_to, binding_.unit), within);
    const auto load = [this](Cpus target) {
      return ranks_on_[target.front().object(binding_.bind_to)];
    };
    return std::ranges::min(targets, {}, load).front();
  }

  Cpus take_unit_from(const Cpu* start) {
    auto next = std::ranges::find_if(free_, [&](Cpus unit) { return &unit.back() >= start; });
    if (next == free_.end()) next = free_.begin();
    const Cpus unit = *next;
    free_.erase(next);
    return unit;
  }

  const Binding& binding_;
  const CpuTopology& topology_;
  std::vector<Cpus> turns_;
  std::vector<Cpus> free_;
  std::map<int, std::size_t> ranks_on_;  // for each object of the level that ranks are bound to
  std::size_t taken_ = 0;
};

// Gives each object's first place a number, then each one's second, and so on.
void number_by(CpuLevel level, const CpuTopology& topology, std::span<CpuPlace> places) {
  std::map<int, std::size_t> positions;
  for (const Cpu& cpu : topology) positions.emplace(cpu.number(), positions.size());
  const auto first_cpu = [](const CpuPlace& place) { return place.own.front().number(); };
  std::ranges::sort(places, {}, [&](const CpuPlace& place) { return positions[first_cpu(place)]; });
  std::map<int, std::size_t> seen;
  std::map<int, std::size_t> rounds;
  for (const CpuPlace& place : places) {
    rounds[first_cpu(place)] = seen[place.own.front().object(level)]++;
  }
  std::ranges::stable_sort(places, {},
                           [&](const CpuPlace& place) { return rounds[first_cpu(place)]; });
}

std::vector<CpuPlace> places_by_level(Binding binding, const CpuTopology& topology,
                                      std::size_t local_ranks) {
  if (!ranks_fit(binding, topology, local_ranks)) return {};
  if (local_ranks * binding.units_per_rank > count_objects(binding.unit, topology)) {
    binding.unit = CpuLevel::thread;
  }
  std::vector<CpuPlace> places;
  for (UnitPool pool(binding, topology); pool.has_enough();) places.push_back(pool.take_next());
  if (binding.rank_by) number_by(*binding.rank_by, topology, std::span(places).first(local_ranks));
  return places;
}

std::vector<CpuPlace> places_by_count(Binding binding, const CpuTopology& topology,
                                      std::size_t local_ranks) {
  for (const CpuLevel level : {CpuLevel::thread, CpuLevel::core, CpuLevel::socket}) {
    binding.bind_to = level;
    if (count_objects(level, topology) == local_ranks) {
      return places_by_level(binding, topology, local_ranks);
    }
  }
  return {};
}

// Empty if the node lacks any of them.
std::vector<Cpu> listed_cpus(Binding::Kind kind, const protocol::CpuList& list, Cpus within) {
  if (list.socket) {
    const std::vector<Cpus> sockets = split_by(CpuLevel::socket, within);
    within = *list.socket < sockets.size() ? sockets[*list.socket] : Cpus();
    if (list.numbers.empty()) return {within.begin(), within.end()};
  }
  const bool names_cores = kind == Binding::Kind::core_lists;
  std::map<std::uint32_t, Cpus> units;
  for (const Cpus unit : split_by(names_cores ? CpuLevel::core : CpuLevel::thread, within)) {
    units.emplace(names_cores ? units.size() : unit.front().number(), unit);
  }
  std::vector<Cpu> cpus;
  for (const std::uint32_t number : list.numbers) {
    if (!units.contains(number)) return {};
    cpus.insert(cpus.end(), units[number].begin(), units[number].end());
  }
  return cpus;
}

std::vector<Cpu> all_listed_cpus(Binding::Kind kind, const protocol::CpuList& list, Cpus within) {
  std::vector<Cpu> cpus = listed_cpus(kind, list, within);
  for (const auto& [numbers, socket] : list.more) {
    const std::vector<Cpu> more = listed_cpus(kind, {numbers, socket}, within);
    if (cpus.empty() || more.empty()) return {};
    for (const Cpu& cpu : more) {
      if (std::ranges::count(cpus, cpu.number(), &Cpu::number) == 0) cpus.push_back(cpu);
    }
  }
  return cpus;
}

std::vector<CpuPlace> places_by_list(const Binding& binding, const CpuTopology& topology) {
  std::vector<CpuPlace> places;
  for (const protocol::CpuList& list : binding.lists) {
    CpuPlace& place = places.emplace_back(all_listed_cpus(binding.kind, list, topology));
    for (const Cpu& cpu : place.own) place.bound.push_back(cpu.number());
    std::ranges::sort(place.bound);
  }
  return places;
}

}  // namespace

// Ranks that the user has asked to bind may share a core, though not one of its threads.
bool ranks_fit(const Binding& binding, const CpuTopology& topology, std::size_t ranks) {
  const CpuLevel smallest = binding.requested ? CpuLevel::thread : binding.unit;
  return !topology.empty() && ranks * binding.units_per_rank <= count_objects(smallest, topology);
}

std::vector<CpuPlace> find_cpu_places(const Binding& binding, const CpuTopology& topology,
                                      std::size_t local_ranks) {
  using Kind = Binding::Kind;
  if (binding.kind == Kind::by_level) return places_by_level(binding, topology, local_ranks);
  if (binding.kind == Kind::by_count) return places_by_count(binding, topology, local_ranks);
  return places_by_list(binding, topology);
}

}  // namespace ferry::agent
