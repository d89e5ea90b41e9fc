#include "cli/launch/mapping.h"

#include <algorithm>
#include <map>

#include "base/text.h"
#include "cli/launch/host_names.h"
#include "cli/launch/launchers.h"
#include "cli/launch/multi_prog.h"
#include "scheduler/allocation.h"
#include "scheduler/variables.h"

namespace ferry::cli {
namespace {

std::map<std::string, NodeId> index_by_name(const Nodes& nodes) {
  std::map<std::string, NodeId> index;
  for (const Host& host : nodes.hosts) index.emplace(host.name, index.size());
  if (nodes.launcher == Launcher::stand_in) {
    for (const std::string& name : {own_host_name(), std::string("localhost")}) index[name] = 0;
  }
  return index;
}

Result<std::uint32_t> stated_ranks(const RunOptions& options, const PartOptions& part) {
  if (part.ranks == 0) return fail("a program has at least 1 rank, not 0");
  if (part.ranks) return *part.ranks;
  if (options.dialect == Dialect::hydra) return 1;
  return fail("{} needs a number of ranks, as the job has several programs; write -n N before it",
              part.command.front());
}

// srun takes it from the file of --multi-prog, if nothing else gives a number.
std::optional<std::uint32_t> wanted_ranks(const PartOptions& part) {
  if (part.ranks || !part.is_multi_prog || part.mapping.ranks_per_node ||
      scheduler::has_task_count() || !scheduler::variable("SLURM_NTASKS_PER_NODE").empty())
    return part.ranks;
  const std::uint32_t named = count_named_ranks(part.multi_prog_text);
  return named > 0 ? std::optional(named) : std::nullopt;
}

class Mapper {
 public:
  Mapper(const RunOptions& options, const Nodes& nodes, const agent::CpuTopology& own_cpus)
      : options_(options),
        nodes_(nodes),
        own_cpus_(own_cpus),
        index_(index_by_name(nodes)),
        used_(nodes.hosts.size() - nodes.spares) {}

  Result<Mapping> run() {
    if (options_.parts.size() > 1 && parts_share_one_layout()) return map_together();
    for (std::size_t index = 0; index < options_.parts.size(); ++index) {
      const PartOptions& part = options_.parts[index];
      mapping_.part_sizes.push_back(FERRY_TRY(map(part, nodes_.of_parts[index])));
    }
    return std::move(mapping_);
  }

 private:
  bool is(Dialect dialect) const { return options_.dialect == dialect; }

  bool follows_mpirun(const MappingOptions& mapping) const {
    return !is(Dialect::hydra) && !is(Dialect::srun) && (options_.emulates || mapping.distribution);
  }

  // As under srun, and under Cray's mpiexec, whose parts may differ in their ranks on a node.
  bool parts_have_own_nodes() const {
    const auto differs = [this](const PartOptions& part) {
      return part.mapping.ranks_per_node != options_.parts.front().mapping.ranks_per_node;
    };
    return is(Dialect::srun) || std::ranges::any_of(options_.parts, differs);
  }

  bool parts_share_one_layout() const {
    const auto is_like_first = [this](const std::vector<Host>& own) {
      return own.empty() || std::ranges::equal(own, nodes_.hosts, {}, &Host::name, &Host::name);
    };
    return std::ranges::all_of(nodes_.of_parts, is_like_first) && !parts_have_own_nodes() &&
           !follows_mpirun(options_.parts.front().mapping);
  }

  Result<Mapping> map_together() {
    std::uint64_t ranks = 0;
    for (const PartOptions& part : options_.parts) {
      ranks += mapping_.part_sizes.emplace_back(FERRY_TRY(stated_ranks(options_, part)));
    }
    PartOptions all = options_.parts.front();
    all.ranks = std::min<std::uint64_t>(ranks, UINT32_MAX);
    FERRY_TRY(map(all, {}));
    return std::move(mapping_);
  }

  Result<std::uint32_t> map(const PartOptions& part, std::span<const Host> own) {
    const LayoutOptions wishes = FERRY_TRY(wishes_of(part, own));
    std::vector<Host> hosts = FERRY_TRY(find_candidates(part, own));
    if (is(Dialect::srun)) FERRY_TRY(choose_nodes_of_step(part, hosts));
    Result<std::vector<NodeId>> places = lay_out(hosts, wishes);
    if (takes_allocated_tasks(wishes)) {
      LayoutOptions all = wishes;
      all.ranks = nodes_.allocated_tasks;
      if (auto of_all = lay_out(hosts, all)) places = std::move(of_all);
    }
    if (!places && is(Dialect::hydra)) {
      places =
          lay_out(hosts, {wishes.ranks, wishes.ranks_per_node, false, Distribution::in_rounds});
    }
    for (const NodeId place : FERRY_TRY(places)) {
      ++used_[mapping_.first_nodes.emplace_back(index_.at(hosts[place].name))];
    }
    return places->size();
  }

  // srun starts them all on however few nodes. It refuses if they do not fit, where ferry starts
  // those nodes' own shares and says so.
  bool takes_allocated_tasks(const LayoutOptions& wishes) const {
    return is(Dialect::srun) && options_.parts.size() == 1 && nodes_.allocated_tasks &&
           !wishes.ranks && !wishes.ranks_per_node;
  }

  Result<LayoutOptions> wishes_of(const PartOptions& part, std::span<const Host> own) const {
    const MappingOptions& mapping = part.mapping;
    LayoutOptions wishes{wanted_ranks(part), mapping.ranks_per_node, options_.oversubscribe,
                         mapping.distribution,
                         mapping.ranks_cyclically.value_or(mapping.maps_cyclically)};
    if (const auto each = mapping.binding.ranks_per_object) {
      wishes.ranks_per_node = *each * split_by(*mapping.binding.map_by, own_cpus_).size();
    }
    wishes.ranks_per_round = mapping.ranks_per_round;
    if (is(Dialect::srun)) {
      if (!wishes.distribution) wishes.distribution = Distribution::even;
    } else if (is(Dialect::hydra)) {
      wishes.distribution.reset();  // its -map-by orders CPUs, and not nodes
      if (options_.emulates || wishes.ranks_per_node) wishes.distribution = Distribution::in_rounds;
    } else if (options_.emulates && !wishes.distribution) {
      wishes.distribution = Distribution::by_slot;
    }
    const bool has_default = !own.empty() || wishes.ranks_per_node || part.node_count;
    if (options_.parts.size() > 1 && !has_default) {
      wishes.ranks = FERRY_TRY(stated_ranks(options_, part));
    }
    return wishes;
  }

  // With the slots and the shares that earlier parts have left.
  Result<std::vector<Host>> find_candidates(const PartOptions& part,
                                            std::span<const Host> own) const {
    std::vector<Host> hosts;
    for (const Host& named : own.empty() ? nodes_.hosts : own) {
      const auto node = find_host(index_, named.name);
      if (node == index_.end()) return fail("{} is not one of the job's nodes", named.name);
      if (node->second >= used_.size()) continue;
      const std::uint32_t used = used_[node->second];
      if (used > 0 && parts_have_own_nodes() && own.empty()) continue;
      Host& host = hosts.emplace_back(nodes_.hosts[node->second]);
      host.namings = named.namings;
      const std::uint32_t share = share_of(host, part);
      host.usual_ranks = share - std::min(share, used);
      if (host.slots) *host.slots -= std::min(*host.slots, used);
      if (!part.host_lists.empty() && named.slots) host.usual_ranks = named.slots;
    }
    // srun keeps to the order of its allocation, whatever that of --nodelist is.
    if (is(Dialect::srun))
      std::ranges::stable_sort(hosts, {},
                               [this](const Host& host) { return index_.at(host.name); });
    return hosts;
  }

  // Whether the launcher gives a host that states no slots a rank for each core, and not just one.
  bool counts_cores(const PartOptions& part) const {
    if (options_.is_intel) return options_.emulates && !part.is_machine_file;
    return follows_mpirun(part.mapping) && part.host_lists.empty();
  }

  std::uint32_t share_of(const Host& host, const PartOptions& part) const {
    if (is(Dialect::srun)) {
      if (part.mapping.distribution == Distribution::by_slot) return host.slots.value_or(1);
      if (scheduler::has_task_count() || !nodes_.components.empty())
        return host.usual_ranks.value_or(1);
      return parse_number<std::uint32_t>(scheduler::variable("SLURM_NTASKS_PER_NODE")).value_or(1);
    }
    if (host.slots || host.usual_ranks || options_.stand_ins || !counts_cores(part))
      return host.share();
    return split_by(part.mapping.binding.unit.value_or(CpuLevel::core), own_cpus_).size();
  }

  // srun spreads one program over all nodes, but gives each of several as few as it needs.
  Result<> choose_nodes_of_step(const PartOptions& part, std::vector<Host>& hosts) const {
    hosts.erase(hosts.begin(),
                hosts.begin() + std::min<std::ptrdiff_t>(part.skipped_nodes, std::ssize(hosts)));
    std::size_t count = hosts.size();
    if (part.node_count) {
      if (part.node_count->least > count) {
        return fail(
            "--nodes asks for {} nodes, and the job has {} left that are not spares; write "
            "a lower number, or ask for the spares as extra nodes",
            part.node_count->least, count);
      }
      count = part.node_count->most;
    } else if (options_.parts.size() > 1 && part.ranks && part.host_lists.empty() && count > 0 &&
               nodes_.components.empty()) {
      const std::uint32_t slots = hosts.front().slots.value_or(*part.ranks) /
                                  part.mapping.binding.units_per_rank.value_or(1);
      const std::uint32_t each = std::max(part.mapping.ranks_per_node.value_or(slots), 1U);
      count = (std::uint64_t{*part.ranks} + each - 1) / each;
    }
    hosts.resize(std::min(count, hosts.size()));
    return {};
  }

  const RunOptions& options_;
  const Nodes& nodes_;
  const agent::CpuTopology& own_cpus_;
  std::map<std::string, NodeId> index_;
  std::vector<std::uint32_t> used_;  // the ranks so far of each node that is no spare
  Mapping mapping_;
};

}  // namespace

Result<Mapping> map_ranks(const RunOptions& options, const Nodes& nodes,
                          const agent::CpuTopology& own_cpus) {
  return Mapper(options, nodes, own_cpus).run();
}

Result<Mapping> map_by_rank_file(const RunOptions& options, const Nodes& nodes,
                                 std::span<const RankFileEntry> rank_file) {
  Mapping mapping;
  std::uint64_t ranks = 0;
  for (const PartOptions& part : options.parts) {
    const bool takes_all = options.parts.size() == 1 && !part.ranks;
    ranks += mapping.part_sizes.emplace_back(takes_all ? rank_file.size()
                                                       : FERRY_TRY(stated_ranks(options, part)));
  }
  if (ranks > rank_file.size()) {
    return fail("the job has {} ranks, and {} places only {}; add a line for each", ranks,
                options.rank_file, rank_file.size());
  }
  std::map<std::string, NodeId> index = index_by_name(nodes);
  for (NodeId node = 0; node < nodes.hosts.size(); ++node) index[fmt::format("+n{}", node)] = node;
  for (const Vacancy& vacancy : nodes.vacancies) {
    if (!vacancy.substitute.empty()) index.emplace(vacancy.node, index.at(vacancy.substitute));
  }
  for (const RankFileEntry& entry : rank_file.first(ranks)) {
    const auto node = find_host(index, entry.host);
    if (node == index.end() || node->second >= nodes.hosts.size() - nodes.spares) {
      return fail("{} names {}, which is a spare or none of the job's nodes", options.rank_file,
                  entry.host);
    }
    mapping.first_nodes.push_back(node->second);
  }
  return mapping;
}

}  // namespace ferry::cli
