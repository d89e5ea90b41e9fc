#include "agent/memory/step_memory.h"

#include <unistd.h>

#include "agent/memory/memory.h"
#include "base/text.h"
#include "image/proc.h"
#include "scheduler/allocation.h"

namespace ferry::agent {
namespace {

bool runs_a_step(int pid) {
  if (image::read_proc(pid, "comm") != "slurmstepd\n") return false;
  const std::string title = image::read_proc(pid, "cmdline").value_or("");
  const std::string start = fmt::format("slurmstepd: [{}.", scheduler::own_allocation());
  return title.starts_with(start) && !title.starts_with(start + "batch");
}

// One host can run several of Slurm's nodes.
bool is_on_other_node(int task) {
  constexpr std::string_view start = "SLURMD_NODENAME=";
  const std::string environment = image::read_proc(task, "environ").value_or("");
  return std::ranges::any_of(split(environment, {"\0", 1}), [&](std::string_view entry) {
    return entry.starts_with(start) && entry.substr(start.size()) != scheduler::own_node_name();
  });
}

}  // namespace

std::uint64_t resident_bytes_of_task(int pid) {
  std::uint64_t bytes = 0;
  for (const int each : image::with_descendants(pid)) bytes += size_of_process(each).resident_bytes;
  return bytes;
}

std::uint64_t resident_bytes_of_other_steps() {
  std::uint64_t bytes = 0;
  for (const auto& entry : image::list_directory("/proc").value_or(image::FilePaths())) {
    const auto pid = parse_number<int>(entry.filename().native());
    if (!pid || !runs_a_step(*pid)) continue;
    for (const int task : image::children_of(*pid)) {
      if (std::ranges::count(image::with_descendants(task), getpid()) == 0 &&
          !is_on_other_node(task))
        bytes += resident_bytes_of_task(task);
    }
  }
  return bytes;
}

}  // namespace ferry::agent
