#include "image/numa/spare_cpus.h"

#include <unistd.h>

#include <numeric>

#include "image/numa/binding.h"
#include "image/proc.h"

namespace ferry::image {
namespace {

void bind_own_thread(const std::vector<int>& cpus) {
  std::vector<std::uint32_t> places(offered_cpus(cpus).size());
  std::iota(places.begin(), places.end(), 0);
  restore_binding(0, places, cpus);
}

// A keeper or a wrapper only waits for its children, and a restore target is stopped.
bool is_running_program(int pid) {
  const std::string status = read_proc(pid, "status").value_or("");
  const std::string_view state = value_after(status, "State:");
  if (value_after(status, "Name:").starts_with("ferry")) return false;
  return state.starts_with('R') || (state.starts_with('S') && children_of(pid).empty());
}

}  // namespace

// A main thread counts even while it sleeps, since it may only be waiting for a message.
std::vector<int> cpus_unused_by(const std::vector<int>& pids) {
  constexpr std::size_t last_cpu_field = 39;
  std::vector<int> cpus = offered_cpus({});
  for (const int pid : pids) {
    for (const int thread : list_proc(pid, "task").value_or(std::vector<int>())) {
      const std::string status = read_proc(thread, "status").value_or("");
      if (thread != pid && !value_after(status, "State:").starts_with('R')) continue;
      if (const auto stat = read_stat(thread))
        std::erase(cpus, static_cast<int>(stat->at(last_cpu_field)));
    }
  }
  return cpus;
}

std::vector<int> cpus_unused_by_guests() {
  std::vector<int> pids = with_descendants(getpid());
  std::erase_if(pids, [](int pid) { return pid == getpid() || !is_running_program(pid); });
  return cpus_unused_by(pids);
}

OnCpus::OnCpus(const std::vector<int>& cpus) {
  bind_own_thread(cpus);
}

OnCpus::~OnCpus() {
  bind_own_thread({});
}

}  // namespace ferry::image
