#include "cli/script/script_processes.h"

#include <unistd.h>

#include <algorithm>
#include <set>

#include "image/proc.h"

namespace ferry::cli {
namespace {

// Unlike /proc/PID/syscall, this needs no right to trace. It names a function of the kernel, such
// as do_wait or anon_pipe_read. dash, csh and `timeout` wait for a child in sigsuspend.
bool is_waiting(int thread) {
  const std::string function = image::read_proc(thread, "wchan").value_or("");
  return std::ranges::any_of(
      std::array{"do_wait", "sigsuspend", "pipe_read", "pipe_wait"},
      [&](const char* name) { return function.find(name) != function.npos; });
}

// A command whose parent has ended is still in the script's process group.
std::set<int> processes_of_script(pid_t script) {
  std::set<int> found;
  const auto add = [&](int top) {
    std::ranges::copy(image::with_descendants(top), std::inserter(found, found.end()));
  };
  add(script);
  const pid_t group = getpgid(script);
  for (const auto& entry : image::list_directory("/proc").value_or(image::FilePaths())) {
    const auto pid = static_cast<int>(image::leading_number(entry.filename().native()));
    if (pid != 0 && group == script && getpgid(pid) == group && !found.contains(pid)) add(pid);
  }
  return found;
}

}  // namespace

bool waits_only_for(pid_t script, pid_t launcher) {
  if (std::ranges::count(image::with_descendants(script), launcher) == 0) return false;
  std::set<int> others = processes_of_script(script);
  for (const int own : image::with_descendants(launcher)) others.erase(own);
  return std::ranges::all_of(others, [](int pid) {
    const Result<std::vector<int>> threads = image::list_threads(pid);
    return threads && std::ranges::all_of(*threads, is_waiting);
  });
}

}  // namespace ferry::cli
