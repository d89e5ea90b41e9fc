// How a rank is bound to CPUs, in terms that hold on any node that it may move to.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

namespace ferry::protocol {

// The kinds of object in a node's topology.
enum class CpuLevel : std::uint8_t { thread, core, l2_cache, l3_cache, numa, socket, node };

struct CoresOfSocket {
  std::vector<std::uint32_t> numbers;  // none means all
  std::uint32_t socket = 0;

  bool operator==(const CoresOfSocket&) const = default;
};

// With neither numbers nor a socket, it leaves its rank unbound.
struct CpuList {
  std::vector<std::uint32_t> numbers;
  std::optional<std::uint32_t> socket;  // cores are counted within it; no numbers means all of it
  std::vector<CoresOfSocket> more;      // of a rank that spans sockets

  bool operator==(const CpuList&) const = default;
};

struct Binding {
  enum class Kind : std::uint8_t {
    none,
    by_level,
    by_count,    // to threads, cores or sockets, if the node has as many of those as ranks
    cpu_lists,   // the kernel's CPU numbers, which the ranks of a node take in turn
    core_lists,  // cores as counted from 0, with a list for each rank of the job
  };
  Kind kind = Kind::none;
  CpuLevel unit = CpuLevel::core;  // thread or core: what a rank has for itself
  std::uint32_t units_per_rank = 1;
  CpuLevel map_by = CpuLevel::node;  // a node's ranks take their units from these objects in turn
  std::uint32_t ranks_per_turn = 1;
  std::optional<CpuLevel> rank_by;    // numbers them anew, by these objects in turn
  CpuLevel bind_to = CpuLevel::core;  // a rank may run on the objects that hold its units
  std::vector<CpuList> lists;
  bool requested = false;  // by the user, who then hears of each rank that stays unbound
  bool report = false;

  bool is_valid() const {
    const bool needs_lists = kind == Kind::cpu_lists || kind == Kind::core_lists;
    return kind <= Kind::core_lists && unit <= CpuLevel::core && needs_lists == !lists.empty() &&
           std::max({map_by, bind_to, rank_by.value_or(unit)}) <= CpuLevel::node &&
           units_per_rank > 0 && ranks_per_turn > 0;
  }
};

}  // namespace ferry::protocol
