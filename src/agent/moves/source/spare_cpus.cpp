#include "agent/moves/source/spare_cpus.h"

#include <numeric>

#include "image/numa/binding.h"
#include "image/proc.h"

namespace ferry::agent {
namespace {

// A main thread counts even while it sleeps, since it may only be waiting for a message.
std::vector<int> cpus_unused_by(const std::vector<int>& pids) {
  constexpr std::size_t last_cpu_field = 39;
  std::vector<int> cpus = image::offered_cpus({});
  for (const int pid : pids) {
    for (const int thread : image::list_proc(pid, "task").value_or(std::vector<int>())) {
      const std::string status = image::read_proc(thread, "status").value_or("");
      if (thread != pid && !image::value_after(status, "State:").starts_with('R')) continue;
      if (const auto stat = image::read_stat(thread))
        std::erase(cpus, static_cast<int>(stat->at(last_cpu_field)));
    }
  }
  return cpus;
}

void bind_own_thread(const std::vector<int>& cpus) {
  std::vector<std::uint32_t> places(image::offered_cpus(cpus).size());
  std::iota(places.begin(), places.end(), 0);
  image::restore_binding(0, places, cpus);
}

}  // namespace

SpareCpus find_spare_cpus(const Ranks& ranks) {
  std::vector<int> pids;
  for (const protocol::RankReport& report : ranks.reports()) pids.push_back(report.pid);
  return std::async(std::launch::deferred, cpus_unused_by, std::move(pids));
}

OnCpus::OnCpus(const std::vector<int>& cpus) {
  bind_own_thread(cpus);
}

OnCpus::~OnCpus() {
  bind_own_thread({});
}

}  // namespace ferry::agent
