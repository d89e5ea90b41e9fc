#include "agent/moves/source/neighbour_survey.h"

#include "net/loopback.h"

namespace ferry::agent {

bool began_together(const protocol::JobSpec& spec, Rank one, Rank other) {
  return spec.share_a_host(spec.first_nodes[one], spec.first_nodes[other]);
}

// No node is marked if all are on the launcher's host.
bool is_beside_script(const protocol::NodeSpec& node) {
  return node.runs_batch_script || node.runs_launcher ||
         net::is_loopback_ip(node.address.ip_at_launch);
}

NeighbourSurvey::View NeighbourSurvey::view_for(Source::Work work) {
  if (step_ != work.step) begin(work.step);
  Kind kind{transfer_.node.context.spec.first_nodes[work.rank],
            transfer_.machine.tie_of(work.rank)};
  if (tie_sizes_[*kind.second] <= 1) kind.second.reset();
  auto& writers = writers_[kind];
  if (!writers) {
    writers = std::make_shared<image::NfsWriters>(neighbours_of(work.rank, kind),
                                                  image::NfsAttributes::current);
  }
  return {host_, writers};
}

void NeighbourSurvey::begin(Source::Step step) {
  step_ = step;
  ranks_.clear();
  tie_sizes_.clear();
  writers_.clear();
  const Source& machine = transfer_.machine;
  const Context& context = transfer_.node.context;
  std::map<StorePtr, std::uint64_t> copies;
  for (const protocol::RankReport& report : transfer_.node.ranks.reports()) {
    const auto process = transfer_.node.ranks.process(report.rank);
    if (!process) continue;
    ranks_.push_back({.pid = process->keeper_pid(),
                      .rank = report.rank,
                      .first_node = context.spec.first_nodes[report.rank],
                      .stays = !machine.goes(report.rank)});
    if (!machine.goes(report.rank)) continue;
    ++tie_sizes_[machine.tie_of(report.rank)];
    if (machine.finding(report.rank).needs_local_files)
      ranks_.back().copy = copies.try_emplace(process->store(), copies.size() + 1).first->second;
  }
  host_ = std::make_shared<image::HostSurvey>(ranks_,
                                              is_beside_script(context.spec.nodes[context.self]));
}

image::Neighbours NeighbourSurvey::neighbours_of(Rank rank, const Kind& kind) const {
  const Context& context = transfer_.node.context;
  if (context.spec.share_a_host(context.self, transfer_.destination()) ||
      transfer_.accepted.has(Loss::nfs_writers))
    return {};
  const Source& machine = transfer_.machine;
  std::vector<int> pids;
  for (const image::NeighbourRank& other : ranks_) {
    const bool comes_along = machine.goes(other.rank) && machine.tie_of(other.rank) == kind.second;
    if (!comes_along && began_together(context.spec, rank, other.rank)) pids.push_back(other.pid);
  }
  return {std::move(pids), transfer_.node.ranks.reports().size() < context.spec.rank_count(), true};
}

}  // namespace ferry::agent
