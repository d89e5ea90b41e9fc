#include "agent/moves/source/home_cpus.h"

#include "image/numa/binding.h"
#include "image/proc.h"

namespace ferry::agent {
namespace {

CpusOfRanks home_cpus_of(const std::map<Rank, int>& pids) {
  constexpr std::size_t last_cpu_field = 39;
  const std::vector<int> cpus = image::offered_cpus({});
  if (pids.size() != cpus.size()) return {};
  CpusOfRanks present;
  for (const auto& [rank, pid] : pids) {
    const auto stat = image::read_stat(pid);
    present[rank] = stat ? static_cast<int>(stat->at(last_cpu_field)) : -1;
  }
  return choose_home_cpus(present, cpus);
}

}  // namespace

CpusOfRanks choose_home_cpus(const CpusOfRanks& present, std::vector<int> cpus) {
  CpusOfRanks homes;
  for (const auto& [rank, cpu] : present) {
    if (std::erase(cpus, cpu) > 0) homes[rank] = cpu;
  }
  for (std::size_t next = 0; const auto& [rank, cpu] : present) {
    if (!homes.contains(rank)) homes[rank] = cpus.at(next++);
  }
  return homes;
}

HomeCpus find_home_cpus(const Ranks& ranks) {
  std::map<Rank, int> pids;
  for (const protocol::RankReport& report : ranks.reports()) {
    if (!report.exited) pids[report.rank] = report.pid;
  }
  return std::async(std::launch::deferred, home_cpus_of, std::move(pids));
}

}  // namespace ferry::agent
