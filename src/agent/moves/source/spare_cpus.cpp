#include "agent/moves/source/spare_cpus.h"

namespace ferry::agent {

SpareCpus find_spare_cpus(const Ranks& ranks) {
  std::vector<int> pids;
  for (const protocol::RankReport& report : ranks.reports()) pids.push_back(report.pid);
  return std::async(std::launch::deferred, image::cpus_unused_by, std::move(pids));
}

}  // namespace ferry::agent
