#include "cli/launch/kept_places.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/hostlist.h"
#include "base/text.h"
#include "cli/launch/owed_stores.h"
#include "scheduler/allocation.h"
#include "scheduler/node_variables.h"

namespace ferry::cli {
namespace {

using NodeOfEachRank = std::vector<std::string>;

NodeOfEachRank names_in_mapping(const Nodes& nodes, const Mapping& mapping) {
  NodeOfEachRank names;
  for (const NodeId node : mapping.first_nodes) names.push_back(nodes.hosts[node].name);
  return names;
}

// Those of the allocation's lines that had so many ranks.
std::vector<NodeOfEachRank> earlier_mappings(const Places& places, std::size_t ranks) {
  std::vector<NodeOfEachRank> all;
  for (const std::string& text : places.mappings) {
    NodeOfEachRank names;
    for (const std::string_view run : split(text, ",")) {
      const std::size_t star = run.rfind('*');
      const auto count = parse_number<std::uint32_t>(run.substr(star + 1)).value_or(0);
      names.insert(names.end(), std::min<std::size_t>(count, ranks + 1),
                   std::string(run.substr(0, star)));
    }
    if (names.size() == ranks) all.push_back(std::move(names));
  }
  return all;
}

class PlaceCheck {
 public:
  PlaceCheck(const Nodes& nodes, const Mapping& mapping)
      : nodes_(nodes),
        places_(nodes.places),
        gone_(nodes.gone.begin(), nodes.gone.end()),
        now_(names_in_mapping(nodes, mapping)),
        earlier_(earlier_mappings(places_, now_.size())) {}

  Result<> check_heirs() const {
    for (const std::string& node : gone_) {
      const std::string heir = places_.last_heir_of(node, gone_);
      if (!places_.contested.contains(node) || std::ranges::count(now_, heir) == 0 ||
          std::ranges::count(nodes_.vacancies, heir, &Vacancy::substitute) == 0)
        continue;
      return fail(
          "{1} has the place of {0}, but a file of its own has kept a name that {0} had too, whose "
          "version is beside it as NAME.ferry-ID; choose between them there, and then run `ferry "
          "recover --gone {0}`",
          node, heir);
    }
    return {};
  }

  // A line of another size is another step, which may not need those files.
  Result<> check_vacancies() const {
    if (has_earlier_places(false)) return {};
    for (const Vacancy& vacancy : nodes_.vacancies) {
      if (!vacancy.is_wanted || vacancy.trouble.empty() || !places_.refilled.contains(vacancy.node))
        continue;
      for (const NodeOfEachRank& line : earlier_) {
        const auto rank = std::ranges::find(line, vacancy.node);
        if (rank == line.end()) continue;
        return fail(
            "rank {1} had its local files on {0}, and would start on {2} without them, since no "
            "spare has got them; `ferry recover --gone {0}` lets later jobs start all the same",
            vacancy.node, rank - line.begin(), now_[rank - line.begin()]);
      }
    }
    return {};
  }

  // Likewise for a node whose files are in the copy of a job that still runs.
  Result<> check_running_jobs() const {
    const std::vector<OwedStore> owed = FERRY_TRY(read_owed_stores(scheduler::own_allocation()));
    for (const Vacancy& vacancy : nodes_.vacancies) {
      const auto store = std::ranges::find(owed, vacancy.node, &OwedStore::first_node);
      const auto has_had_it = [&](const NodeOfEachRank& line) {
        return std::ranges::count(line, vacancy.node) > 0;
      };
      if (!vacancy.is_wanted || store == owed.end() || std::ranges::none_of(earlier_, has_had_it))
        continue;
      return fail(
          "job {} has taken the local files of {} along, and only its own ranks see them until it "
          "ends; start this job after that",
          store->run_name, vacancy.node);
    }
    return {};
  }

  // Such a script knows nothing of lost nodes, and under sbatch its srun would fail.
  Result<> check_unchanged_script() const {
    for (const Vacancy& vacancy : nodes_.vacancies) {
      if (!vacancy.is_wanted || vacancy.trouble.empty()) continue;
      return fail(
          "{} has left the job with any local files that earlier steps had there, so a step "
          "could give a wrong result; submit the job again",
          vacancy.node);
    }
    return {};
  }

  // `as_written` is the mapping of the list without the gone nodes, if it has one.
  Result<> check_guess(const NodeOfEachRank& as_written) const {
    if (earlier_.empty() ? nodes_.keeps_order || as_written == now_ : has_earlier_places(true))
      return {};
    std::string example;
    if (!earlier_.empty()) {
      const std::size_t rank = first_moved_rank(earlier_.front(), true);
      example = fmt::format(", and rank {} would start on {}, though its local files are on {}",
                            rank, now_[rank], places_.last_heir_of(earlier_.front()[rank], gone_));
    }
    return fail(
        "the list of hosts does not show where {} would have been in it{}; write the list as it "
        "was "
        "for all nodes of the allocation, and ferry puts spares in the places of those that are "
        "gone",
        compress_hostlist(nodes_.gone), example);
  }

 private:
  // The number of ranks if there is none. Files that have left with a node may count as anywhere.
  std::size_t first_moved_rank(const NodeOfEachRank& line, bool excuses_losses) const {
    for (std::size_t rank = 0; rank < now_.size(); ++rank) {
      const std::string heir = places_.last_heir_of(line[rank], gone_);
      if (heir != now_[rank] && !(excuses_losses && gone_.contains(heir))) return rank;
    }
    return now_.size();
  }

  bool has_earlier_places(bool excuses_losses) const {
    return std::ranges::any_of(earlier_, [&](const NodeOfEachRank& line) {
      return first_moved_rank(line, excuses_losses) == now_.size();
    });
  }

  const Nodes& nodes_;
  const Places& places_;
  NodeNames gone_;
  NodeOfEachRank now_;
  std::vector<NodeOfEachRank> earlier_;
};

}  // namespace

Result<Mapping> map_onto_places(const RunOptions& options, const Nodes& nodes,
                                const agent::CpuTopology& own_cpus) {
  Result<Mapping> mapping = map_ranks(options, nodes, own_cpus);
  if (mapping || nodes.vacancies.empty()) return mapping;
  Nodes larger = nodes;
  for (const Vacancy& vacancy : nodes.vacancies) {
    const auto host = std::ranges::find(larger.hosts, vacancy.substitute, &Host::name);
    if (host != larger.hosts.end() && host->slots)
      host->slots = std::max(host->slots, vacancy.slots);
  }
  Result<Mapping> other = map_ranks(options, larger, own_cpus);
  return other ? other : mapping;
}

Result<> check_places(const RunOptions& options, const Nodes& nodes, const Mapping& mapping,
                      const agent::CpuTopology& own_cpus) {
  if (nodes.gone.empty()) return {};
  const PlaceCheck check(nodes, mapping);
  FERRY_TRY(check.check_heirs());
  FERRY_TRY(check.check_vacancies());
  FERRY_TRY(check.check_running_jobs());
  if (options.is_of_ferry_sbatch) FERRY_TRY(check.check_unchanged_script());
  if (!nodes.as_written || !options.rank_file.empty()) return {};
  Nodes written = *nodes.as_written;
  written.spares = std::min(nodes.spares, written.hosts.size() - 1);
  const Result<Mapping> literal = map_ranks(options, written, own_cpus);
  return check.check_guess(literal ? names_in_mapping(written, *literal) : NodeOfEachRank());
}

void name_former_nodes(const Nodes& nodes, protocol::JobSpec& spec) {
  const NodeNames gone(nodes.gone.begin(), nodes.gone.end());
  std::vector<std::string> pairs;
  for (const std::string& node : gone) {
    if (const std::string heir = nodes.places.last_heir_of(node, gone); heir != node)
      pairs.push_back(fmt::format("{}:{}", heir, node));
  }
  if (pairs.empty()) return;
  for (protocol::Part& part : spec.parts)
    part.environment.push_back(
        fmt::format("{}={}", scheduler::former_nodes_variable, fmt::join(pairs, "=")));
}

}  // namespace ferry::cli
