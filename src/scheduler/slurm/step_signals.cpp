#include "scheduler/step_signals.h"

#include <unistd.h>

#include <algorithm>
#include <filesystem>

#include "base/text.h"
#include "image/proc.h"
#include "scheduler/allocation.h"
#include "scheduler/variables.h"

namespace ferry::scheduler {

// Those of a batch script and of salloc's shell have the highest ids, and get no such signal.
bool is_in_step_of(const protocol::AgentOptions& agents) {
  return agents.launcher == protocol::Launcher::slurm && own_allocation() == agents.allocation &&
         parse_number<std::int32_t>(variable("SLURM_STEP_ID")).value_or(-1) >= 0;
}

// A site may hide root's processes, so slurmstepd is found as the parent of its task.
std::set<pid_t> senders_of_step_signals() {
  std::set<pid_t> senders{getppid()};
  const int task = parse_number<int>(variable("SLURM_TASK_PID")).value_or(0);
  if (const auto status = image::read_proc(task, "status"))
    senders.insert(static_cast<pid_t>(image::leading_number(image::value_after(*status, "PPid:"))));
  return senders;
}

// proctrack/pgid signals a process group, and each rank has its own.
bool signals_every_process(std::string_view tracking, std::string_view cgroup_settings) {
  if (tracking != "proctrack/cgroup") return tracking == "proctrack/linuxproc";
  bool signals_children = false;
  for (const std::string_view line : split(cgroup_settings, "\n")) {
    std::string text(line.substr(0, line.find('#')));
    std::ranges::transform(text, text.begin(), [](unsigned char c) { return std::tolower(c); });
    const std::vector<std::string_view> words = split(text, " \t\r=\"");
    const auto key = std::ranges::find(words, "signalchildrenprocesses");
    if (words.end() - key >= 2)
      signals_children = key[1] == "yes" || key[1] == "true" || key[1] == "up" || key[1] == "1";
  }
  return signals_children;
}

// scontrol does not show SignalChildrenProcesses. Slurm sets SLURM_CONF in each of its jobs.
std::string read_cgroup_settings() {
  const std::filesystem::path path(variable("SLURM_CONF"));
  return read_file(path.parent_path() / "cgroup.conf").value_or("");
}

}  // namespace ferry::scheduler
